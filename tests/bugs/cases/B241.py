"""`skips` must count the short fades beside arrival times that jitter, or refuse."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

SENT = 15_000


def walk(jitter_s):
    """Every 10 ms, in order. Each 30 packets, a fade leaves 5 without a row."""
    draw = random.Random(1)
    rows, time = [], 0
    for at in range(SENT):
        time = max(time, at / 100 + draw.expovariate(1 / jitter_s))
        if not 10 <= at % 30 < 15:
            rows.append(f"{time:.6f},{int(at % 30 == 7)}")
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", "--skips=time", interval=10)


def percent(answer):
    return round(100 * answer["trace"]["mean_loss"])


control(walk(0.001), percent, 20)
for jitter_ms in 10, 20:
    answer = walk(jitter_ms / 1000)
    judge(f"{jitter_ms} ms", answer, percent, 20, is_near=lambda got, right: abs(got - right) < 3)
sum_up()
