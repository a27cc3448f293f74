"""An outage that `where` leaves out must count at the end of a file too, or be refused."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

ROWS = 3000
OUTAGE = range(ROWS - 300, ROWS)
LOST = {*OUTAGE, *(at for at in range(ROWS) if at % 100 == 50)}
RIGHT = len(LOST), ROWS

file = write(
    "walk.csv",
    ["time,tech,lost"]
    + [
        f"{at * 0.02:.2f},{'NO SERVICE' if at in OUTAGE else 'LTE'},{int(at in LOST)}"
        for at in range(ROWS)
    ],
)

control(fit(file, "1-is-lost", "--column=lost"), lost_of, RIGHT)
with_service = fit(file, "1-is-lost", "--column=lost", "--where=tech=LTE")
judge("the rows with service", with_service, lost_of, RIGHT)
sum_up()
