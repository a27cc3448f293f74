"""Whole files with common ways to write the time must be read, and never gain losses."""

import datetime

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 300, 30000


def counts(form, minute, *options):
    start = datetime.datetime(2026, 3, 4, 14, minute)
    times = (start + datetime.timedelta(seconds=row) for row in range(300))
    file = write("walk.csv", ["time,sent,lost", *(f"{time:{form}},100,1" for time in times)])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options)


control(counts("%H:%M:%S", 58), lost_of, RIGHT)
for form, minute in ("%Y%m%d%H%M%S", 10), ("%H%M%S", 10), ("%M:%S.0", 58):
    answer = counts(form, minute)
    judge(form, answer, lost_of, RIGHT, may_refuse=False)
    if "--skips" in answer["stderr"]:
        judge(f"{form} with the key offered", counts(form, minute, "--skips=time"), lost_of, RIGHT)
sum_up()
