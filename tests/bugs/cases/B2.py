"""With exact times, `skips` must give exactly the rows that are missing."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

PACKETS = 6000


def flags(lost):
    rows = (f"{packet * 0.02:.2f},1" for packet in range(PACKETS) if packet not in lost)
    return fit(write("walk.csv", ["time,ok", *rows]), "0-is-lost", "--column=ok", "--skips=time")


control(flags(range(5, PACKETS, 10)), lost_of, (600, PACKETS))
for count in 600, 1200, 1800, 2400:
    lost = set(random.Random(1).sample(range(5, PACKETS - 5), count))
    judge(f"{count} missing", flags(lost), lost_of, (count, PACKETS), may_refuse=False)
sum_up()
