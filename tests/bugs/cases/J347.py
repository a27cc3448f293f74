"""Packets that were only late must not stay lost where some are late at the end of every row."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(rows_late):
    losses = [50] + [0] * 9 + ([2] + [0] * rows_late + [-2]) * 20
    file = write("walk.csv", ["sent,lost", *(f"200,{lost}" for lost in losses)])
    return fit(file, "counts"), lost_of, (50, 200 * len(losses))


control(*walk(1))
judge("two are late for three rows", *walk(3), may_refuse=False)
sum_up()
