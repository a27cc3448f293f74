"""Arrival times that jitter by half an interval must not make a whole file seem to skip rows."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

SENT = 15_000


def walk(jitter_s, *options):
    """Every 10 ms, in order, and with a row for each packet."""
    draw = random.Random(1)
    rows, time = [], 0
    for at in range(SENT):
        time = max(time, at / 100 + draw.expovariate(1 / jitter_s))
        rows.append(f"{time:.6f},{int(at % 50 == 7)}")
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=10), lost_of, (300, SENT)


control(*walk(0.001))
for jitter_ms in 3, 4, 5, 7:
    judge(f"{jitter_ms} ms", *walk(jitter_ms / 1000), may_refuse=False)
    judge("  with skips", *walk(jitter_ms / 1000, "--skips=time"))
sum_up()
