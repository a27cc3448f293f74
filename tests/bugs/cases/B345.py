"""A silence still counts if the bad rows after it come while the stream is a little faster."""

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, lost_of, sum_up

SILENT, BAD = 3, 20


def read(rate):
    rows = 100 * ["200,2"] + SILENT * ["0,0"] + BAD * [f"{rate},160"] + 100 * ["200,2"]
    return fit(write("a.csv", ["sent,lost", *rows]), "counts")


def is_near(got, right):
    return abs(got[0] - right[0]) < 100


for rate in 200, 230:
    right = 400 + 200 * SILENT + 160 * BAD, 200 * (200 + SILENT) + rate * BAD
    judge(f"{rate} a second", read(rate), lost_of, right, is_near=is_near)
sum_up()
