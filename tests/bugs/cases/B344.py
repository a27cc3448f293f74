"""A flag of loss is a mark also where R has made dots of the blanks in its heading."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(1000)
RIGHT = len(LOST), 1000


def read(heading, *options):
    rows = (f"{at},{int(at in LOST)}" for at in range(1000))
    return fit(write("a.csv", [f"seq,{heading}", *rows]), "received-seq", "--column=seq", *options)


control(read("loss.marker", "--where=2=0"), lost_of, RIGHT)
for heading in "loss.marker", "dropped.after.retries", "failed.after.retry":
    judge(heading, read(heading), lost_of, RIGHT)
sum_up()
