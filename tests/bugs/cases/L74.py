"""Rows of counts that are marked as dead must not be read as rows without loss."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

DEAD = range(100, 103)


def outage_of(answer):
    return round(answer["trace"]["longest_outage_ms"])


def read(heading, usual, dead):
    rows = (f"{at},500,{dead if at in DEAD else usual}" for at in range(400))
    file = write("walk.csv", [f"time,sent,{heading}", *rows])
    return fit(file, "counts", "--column=sent=sent,lost=lost")


control(read("lost", 0, 500), outage_of, 3000)
judge("-1 for no report", read("lost", 0, -1), outage_of, 3000)
judge("a status beside 0", read("lost,status", "0,ok", "0,timeout"), outage_of, 3000)
sum_up()
