"""Each lap's sum stands above its rows. It must be left out, or refused."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

LAP, SUM = ["100,1"] * 60, ["6000,60"]


def counts(rows):
    return fit(write("walk.csv", ["sent,lost", *rows]), "counts")


control(counts(3 * (LAP + SUM)), lost_of, (180, 18000))
judge("sums above", counts(3 * (SUM + LAP)), lost_of, (180, 18000))
sum_up()
