"""Rows of counts that are large by chance must not make up for the rows that are missing."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up


def walk(packets_in, missing, *options):
    counts = ((second, round(packets_in(second))) for second in range(600))
    rows = (f"{second},{count},{count // 100}" for second, count in counts if second not in missing)
    file = write("walk.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options)


def percent(answer):
    return round(100 * answer["trace"]["mean_loss"])


def is_near(got, right):
    return abs(got - right) <= 1


draw = random.Random(2)
scattered = range(5, 600, 12)
control(walk(lambda second: 200, scattered, "--skips=time"), percent, 9)
varying = walk(lambda second: draw.uniform(100, 300), scattered, "--skips=time")
judge("a rate that varies by half, with skips", varying, percent, 9, is_near=is_near)
busy = walk(lambda second: 300 if 200 <= second < 400 else 200, range(205, 395, 5))
judge("a third of the walk is faster by half", busy, percent, 8, is_near=is_near)
sum_up()
