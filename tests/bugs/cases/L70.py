"""Among flags, rows that `where` leaves out must not take the losses away with them."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

ROWS = 15_000
OUTAGE = range(7000, 7150)
LOST = {*OUTAGE, *(at for at in range(ROWS) if at % 100 in (50, 51))}
RIGHT = len(LOST), ROWS

file = write(
    "walk.csv",
    ["seq,time,tech,status,lost"]
    + [
        f"{at},{at * 0.02:.2f},{'NO SERVICE' if at in OUTAGE else 'LTE'},"
        + ("timeout,1" if at in LOST else "ok,0")
        for at in range(ROWS)
    ],
)


def read(*options):
    return fit(file, "1-is-lost", "--column=lost", *options)


control(read(), lost_of, RIGHT)
judge("the arrivals alone", read("--where=status=ok"), lost_of, RIGHT)
judge("and skips", read("--where=status=ok", "--skips=seq"), lost_of, RIGHT)
judge("the rows with service", read("--where=tech=LTE"), lost_of, RIGHT)
judge("and skips", read("--where=tech=LTE", "--skips=time"), lost_of, RIGHT)
sum_up()
