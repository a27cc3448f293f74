"""Rows that are out of order must be refused, or put in order, where a column shows it."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

draw = random.Random(1)


def outage_of(answer):
    return round(answer["trace"]["longest_outage_ms"])


def flags(rows):
    lines = (f"{at},{at * 0.02:.2f},{id},{int(7000 <= at < 7150)}" for at, id in rows)
    return fit(write("flags.csv", ["seq,time,id,lost", *lines]), "1-is-lost", "--column=lost")


def counts(rows, *options):
    file = write("counts.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost", *options)


rows = [(at, f"x{draw.getrandbits(64):016x}") for at in range(15_000)]
control(flags(rows), outage_of, 3000)
judge("flags in the order of their keys", flags(sorted(rows, key=lambda r: r[1])), outage_of, 3000)

rows = [f"{at},100,{100 if 100 <= at < 103 else 0}" for at in range(400)]
control(counts(rows), outage_of, 3000)
judge("counts in no order", counts(draw.sample(rows, len(rows))), outage_of, 3000)

rows = [f"{at},{100 * (at + 1)},{100 * min(3, max(0, at - 99))}" for at in range(400)]
control(counts(rows, "--totals"), outage_of, 3000)
judge("totals, the newest first", counts(rows[::-1]), outage_of, 3000)
sum_up()
