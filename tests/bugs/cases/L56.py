"""An outage must not vanish beside times that cannot be read, in a column that is headed as one."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 3270, 30000


def walk(form, *options):
    rows = (f"{form.format(at)},100,1" for at in range(300) if not 200 <= at < 230)
    file = write("walk.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options)


control(walk("{:.2f}", "--skips=time"), lost_of, RIGHT)
for form in "t={:.2f}", "T+{:.1f}", "t={}", "'{:.1f}":
    judge(form, walk(form), lost_of, RIGHT)
sum_up()
