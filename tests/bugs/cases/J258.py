"""A late poll must be no outage where the rate varies."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(stall):
    sent = [100, 300, 150, 250] * 25 + stall + [200, 100, 300, 200] * 25
    file = write("walk.csv", ["sent,lost", *(f"{count},{count // 50}" for count in sent)])
    return fit(file, "counts"), lost_of, (sum(sent) // 50, sum(sent))


control(*walk([0, 0, 600]))
judge("three quiet seconds in one poll", *walk([0, 0, 400]), may_refuse=False)
sum_up()
