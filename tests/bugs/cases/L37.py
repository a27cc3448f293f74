"""`empty = "lost"` must count the rows that a logger left empty, whatever else the file has."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def flags(dead, *options):
    rows = ("," if at in dead else f"{20 * at},0" for at in range(3000))
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", "--empty=lost", *options)


END = set(range(2700, 3000))
control(flags(END), lost_of, (300, 3000))
BOTH = END | set(range(1000, 1300))
answer = flags(BOTH)
judge("two outages", answer, lost_of, (600, 3000))
if "--skips" in answer["stderr"]:
    judge("  with the key offered", flags(BOTH, "--skips=time"), lost_of, (600, 3000))
rows = (f"{at},," if 100 <= at < 130 else f"{at},100,1" for at in range(300))
file = write("counts.csv", ["time,sent,lost", *rows])
answer = fit(file, "counts", "--column=sent=sent,lost=lost", "--empty=lost")
judge("counts beside a time", answer, lost_of, (3270, 30000), may_refuse=False)
sum_up()
