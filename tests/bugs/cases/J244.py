"""A row that counts what silent rows did not is no sum, even if it equals the rows before it."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(before):
    rows = ["100,0"] * before + ["0,0"] * 4 + ["500,0"] + ["100,1"] * (25 - before)
    return fit(write("walk.csv", ["sent,lost", *rows]), "counts")


control(walk(7), lost_of, (18, 3000))
judge("after as many packets", walk(5), lost_of, (20, 3000), may_refuse=False)
sum_up()
