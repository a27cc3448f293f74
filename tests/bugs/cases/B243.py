"""A late poll that took the next rows' packets must not turn those rows into an outage."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def walk(stall):
    """100 packets a second, of which 2 are lost."""
    sent = [100] * 100 + stall + [100] * 100
    file = write("walk.csv", ["sent,lost", *(f"{count},{count // 50}" for count in sent)])
    return fit(file, "counts"), lost_of, (sum(sent) // 50, sum(sent))


control(*walk([0, 0, 300]))
for stall in [200, 0], [300, 0, 0], [250, 0, 50], [400, 0, 0, 0]:
    judge(str(stall), *walk(stall), may_refuse=False)
sum_up()
