"""A clock whose ticks are about as long as a row must not make a whole file seem to skip rows."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(3000)
RIGHT = 300, 3000
draw = random.Random(1)


def flags(time_of, interval, *options):
    rows = (f"{time_of(row)},{int(row in LOST)}" for row in range(3000))
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=interval)


control(flags(lambda row: f"{row * 0.02:.3f}", 20), lost_of, RIGHT)
for name, time_of, interval in (
    ("Windows' ticks of 15.6 ms", lambda row: f"{row * 20 // 15.625 * 0.015625:.3f}", 20),
    ("a spreadsheet's day, to 5 places", lambda row: f"{46085.59 + row / 86400:.5f}", 1000),
    (
        "whole seconds, 10 ms of jitter",
        lambda row: int(1772633407 + row + draw.gauss(0, 0.01)),
        1000,
    ),
):
    answer = flags(time_of, interval)
    judge(name, answer, lost_of, RIGHT, may_refuse=False)
    if "--skips" in answer["stderr"]:
        judge("  with the key offered", flags(time_of, interval, "--skips=time"), lost_of, RIGHT)
sum_up()
