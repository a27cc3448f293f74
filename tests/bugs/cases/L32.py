"""More ways to write the time: whole files must be read, as in 0.4.0, and never gain losses."""

import datetime

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 300, 30000


def counts(form, hour, *options, edit=str):
    start = datetime.datetime(2026, 3, 4, hour, 58)
    times = (edit(f"{start + datetime.timedelta(seconds=row):{form}}") for row in range(300))
    file = write("walk.csv", ["time,sent,lost", *(f"{time},100,1" for time in times)])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options)


control(counts("%H:%M:%S", 14), lost_of, RIGHT)
for form, hour, edit in (
    ("%y%m%d%H%M%S", 14, str),
    ("%Y%m%d%H%M%S000", 14, str),
    ("%H%M%S000", 14, str),
    ("%H%M%S", 23, int),  # A spreadsheet drops the zeros in front.
    ("%H%M", 14, str),
):
    answer = counts(form, hour, edit=edit)
    judge(form, answer, lost_of, RIGHT, may_refuse=False)
    if "--skips" in answer["stderr"]:
        judge("  with the key offered", counts(form, hour, "--skips=1", edit=edit), lost_of, RIGHT)
sum_up()
