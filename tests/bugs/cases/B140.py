"""Recurring outages beside a column of numbers must not pass for pauses between bursts."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(6000)


def outages(count):
    """One of about 2 s every 6 s."""
    draw = random.Random(1)
    starts = range(100, 100 + 290 * count, 290)
    return {row for start in starts for row in range(start, start + draw.randint(90, 110))}


def walk(heading, cell, gone, *options):
    rows = (f"{cell(row)},{int(row in LOST)}" for row in range(6000) if row not in gone)
    return fit(write("walk.csv", [f"{heading},lost", *rows]), "1-is-lost", "--column=2", *options)


control(walk("seq", str, outages(3), "--skips=1"), lost_of, (len(LOST | outages(3)), 6000))
gone = outages(20)
right = len(LOST | gone), 6000
for heading, cell in (
    ("seq", str),
    ("rtp.timestamp", lambda row: 5555 + 1800 * row),
    ("time", lambda row: f"{46085.6 + row * 0.02 / 86400:.10f}"),
):
    judge(heading, walk(heading, cell, gone), lost_of, None)
    judge("  with skips", walk(heading, cell, gone, "--skips=1"), lost_of, right, may_refuse=False)
sum_up()
