"""Beside the times of a sender that is uneven, an outage must show, and nothing else."""

import random

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, sum_up

draw = random.Random(1)


def at_random():
    time = 0
    while (time := time + draw.expovariate(100)) < 60:
        yield time


def bursts_of_one_time():
    for burst in range(600):
        yield from [burst / 10] * round((7, 14)[burst // 30 % 2] * draw.uniform(0.5, 1.5))


def outage_s(answer):
    return round(answer["trace"]["longest_outage_ms"] / 1000)


def walk(times, *options):
    rows = (f"{time:.3f},{int(row % 50 == 7)}" for row, time in enumerate(times))
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=10)


for sender in at_random, bursts_of_one_time:
    whole = list(sender())
    holed = [time for time in whole if not 30 <= time < 33]
    judge(sender.__name__, walk(whole), outage_s, 0, may_refuse=False)
    judge("  with an outage", walk(holed), outage_s, 3)
    judge("  and skips", walk(holed, "--skips=time"), outage_s, 3, may_refuse=False)
sum_up()
