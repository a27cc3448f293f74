"""A time zone west of Greenwich must not hide an outage."""

import datetime

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(6000)
GONE = set(range(2500, 4000))
RIGHT = len(LOST | GONE), 6000
START = datetime.datetime(2026, 3, 4, 14, 58, 59)


def walk(zone, *options):
    rows = (
        f"{START + datetime.timedelta(milliseconds=20 * row):%Y%m%dT%H%M%S.%f}{zone},"
        f"{int(row in LOST)}"
        for row in range(6000)
        if row not in GONE
    )
    return fit(write("walk.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost", *options)


control(walk("+0100", "--skips=time"), lost_of, RIGHT)
judge("-0500", walk("-0500"), lost_of, None)
judge("  with skips", walk("-0500", "--skips=time"), lost_of, RIGHT, may_refuse=False)
sum_up()
