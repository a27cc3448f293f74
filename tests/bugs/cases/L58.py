"""A row of running totals that makes up for missed polls is no summary of the rows before it."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 300, 30_000


def walk(missed, *options):
    """Each second loses one packet of 100, and two polls in a row are missing."""
    kept = (second for second in range(300) if second not in (missed, missed + 1))
    rows = (f"{second},{100 * (second + 1)},{second + 1}" for second in kept)
    file = write("walk.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", "--totals", *options)


control(walk(10), lost_of, RIGHT)
for missed in 3, 294:
    judge(f"from second {missed}", walk(missed), lost_of, RIGHT, may_refuse=False)
    judge(f"from second {missed}, with skips", walk(missed, "--skips=time"), lost_of, RIGHT)
sum_up()
