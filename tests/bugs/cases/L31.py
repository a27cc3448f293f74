"""An outage that a column of times shows must not vanish because of how the time is written."""

import datetime

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

START = datetime.datetime(2026, 3, 4, 14, 10, 7)
SECONDS = [second for second in range(300) if not 100 <= second < 130]
RIGHT = 3270, 30000


def walk(form, *options, seconds=SECONDS):
    rows = (f"{START + datetime.timedelta(seconds=at):{form}},100,1" for at in seconds)
    file = write("walk.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options)


control(walk("%H:%M:%S", "--skips=time"), lost_of, RIGHT)
for form in "%H.%M.%S", "%Y.%m.%d_%H.%M.%S", "%Y-%m-%d_%H-%M-%S", "[%s.000]":
    judge(form, walk(form), lost_of, RIGHT)
    judge(f"{form} with skips", walk(form, "--skips=time"), lost_of, RIGHT)
judge("newest first", walk("%H:%M:%S", seconds=SECONDS[::-1]), lost_of, RIGHT)
sum_up()
