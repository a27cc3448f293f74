"""Rows that are missing here and there must show beside coarse, jittery or uneven times."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def flags(times, *options, interval=10):
    rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of


draw = random.Random(1)
control(*flags(at / 100 for at in range(5000)), (100, 5000))
kept = [at for at in range(5000) if at % 125 != 60]
judge("tenths of a second", *flags(at // 10 / 10 for at in kept), None)
judge("jitter", *flags(sorted(round(at / 100 + draw.expovariate(50), 4) for at in kept)), None)
times, time = [], 0
for at in range(5000):
    time += draw.expovariate(100)
    times += [round(time, 4)] * (at % 30 > 2)
judge("short fades of a random sender", *flags(times), None)
sum_up()
