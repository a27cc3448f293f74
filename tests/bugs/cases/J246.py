"""A list of the lost packets whose heading is a comment must not be read as one of arrivals."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(comment):
    return fit(write("t.csv", [comment, *map(str, range(1000, 1300))]), "received-seq")


control(walk("# none was lost"), lost_of, (0, 300))
for comment in "# lost_seq", "# Missing packets":
    judge(comment, walk(comment), lost_of, None)
sum_up()
