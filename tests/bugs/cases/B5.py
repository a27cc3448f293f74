"""A walk's speed, distance or position beside its packets must not get a sound file refused."""

import math

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

PACKETS = 6000
LOST = one_in_ten(PACKETS)
RIGHT = len(LOST), PACKETS


def numbers(heading, cell):
    rows = (f"{seq},{cell(seq)}" for seq in range(PACKETS) if seq not in LOST)
    return fit(write("walk.csv", [f"seq,{heading}", *rows]), "received-seq", "--column=seq")


def flags(heading, cell):
    rows = (f"{int(seq in LOST)},{cell(seq)}" for seq in range(PACKETS))
    return fit(write("walk.csv", [f"lost,{heading}", *rows]), "1-is-lost", "--column=lost")


control(numbers("ttl", lambda seq: 64), lost_of, RIGHT)
for name, answer in {
    "a walker who stops": numbers("speed", lambda seq: f"{max(0, math.sin(seq / 500)):.2f}"),
    "metres walked": flags("distance_m", lambda seq: f"{seq * 0.028:.1f}"),
    "a fix each second": flags("latitude", lambda seq: f"{51.5 + seq // 50 * 1e-5:.6f}"),
}.items():
    judge(name, answer, lost_of, RIGHT, may_refuse=False)
sum_up()
