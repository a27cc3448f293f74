"""A time that drops a fraction of 0, as Python and PostgreSQL write it, must give the outages."""

import datetime

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(6000)
GONE = {*range(1000, 1100), *range(4000, 4300)}
RIGHT = len(LOST | GONE), 6000
START = datetime.datetime(2026, 3, 4, 14, 58, 59)


def walk(text):
    rows = (
        f"{text(datetime.timedelta(milliseconds=20 * row))},{int(row in LOST)}"
        for row in range(6000)
        if row not in GONE
    )
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", "--skips=time")


control(walk(lambda time: f"{START + time:%T.%f}"), lost_of, RIGHT)
judge("str(timedelta)", walk(str), lost_of, RIGHT, may_refuse=False)
judge("str(time)", walk(lambda time: (START + time).time()), lost_of, RIGHT, may_refuse=False)
sum_up()
