"""Counts of a stream whose rate changes: an outage must last no less than its rows did."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up


def outage_of(answer):
    return round(answer["trace"]["longest_outage_ms"])


def read(rates, lost):
    rows = (f"{at},{sent},{round(sent * lost.get(at, 0))}" for at, sent in enumerate(rates))
    file = write("walk.csv", ["time,sent,lost", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost")


def is_cautious(got, right):
    return got >= 0.95 * right


DEAD = {100: 1, 101: 1, 102: 1}
control(read([500] * 600, DEAD), outage_of, 3000)
judge("slow at first", read([100] * 300 + [500] * 300, DEAD), outage_of, 3000, is_near=is_cautious)
FADES = dict.fromkeys(range(300, 360, 3), 0.45)
control(read([500] * 600, FADES), outage_of, 450)
dip = [500] * 300 + [100] * 60 + [500] * 240
judge("slow where reception is poor", read(dip, FADES), outage_of, 450, is_near=is_cautious)
sum_up()
