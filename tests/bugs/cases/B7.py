"""Rows that are missing must show beside a time that is coarser than the rows, or most are."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

PACKETS = 6000


def flags(lost, time, *options):
    rows = (f"{time(packet)},1" for packet in range(PACKETS) if packet not in lost)
    return fit(write("walk.csv", ["time,ok", *rows]), "0-is-lost", "--column=ok", *options)


def seconds(packet):
    return f"14:{packet // 3000:02}:{packet // 50 % 60:02}"


def exact(packet):
    return f"{packet * 0.02:.2f}"


def is_near(got, right):
    return abs(got[0] - right[0]) <= right[0] / 10


control(flags(range(2000, 2600), exact, "--skips=time"), lost_of, (600, PACKETS))
for time, count in (seconds, 600), (seconds, 1800), (exact, 3600):
    lost = set(random.Random(1).sample(range(5, PACKETS - 5), count))
    for options in (), ("--skips=time",):
        answer = flags(lost, time, *options)
        judge(f"{time.__name__} {options}", answer, lost_of, (count, PACKETS), is_near=is_near)
sum_up()
