"""Beside whole seconds, an outage of a second or two must neither vanish nor shrink."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(length, phase, *options):
    """Five minutes of 50 rows a second, with two outages that left no rows."""
    gone = {row for start in (4000, 9000) for row in range(start + phase, start + phase + length)}
    rows = (f"{1772633407 + row // 50},0" for row in range(15000) if row not in gone)
    return fit(write("walk.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost", *options)


def is_near(got, right):
    return abs(got[0] - right[0]) <= 4


control(walk(100, 0, "--skips=time"), lost_of, (200, 15000))
judge("1.2 s", walk(60, 20), lost_of, (120, 15000), is_near=is_near)
judge("1.2 s with skips", walk(60, 20, "--skips=time"), lost_of, (120, 15000), is_near=is_near)
judge("2 s with skips", walk(100, 35, "--skips=time"), lost_of, (200, 15000), is_near=is_near)
sum_up()
