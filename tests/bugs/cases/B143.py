"""A signal level or a direction beside numbers that show their own losses marks no lost packet."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(6000)
RIGHT = 600, 6000


def walk(heading, cell):
    rows = (f"{seq},{cell(seq)}" for seq in range(6000) if seq not in LOST)
    return fit(write("walk.csv", [f"seq,{heading}", *rows]), "received-seq", "--column=seq")


def level(_, draw=random.Random(1)):
    return round(draw.gauss(-60, 0.8))


control(walk("rssi", level), lost_of, RIGHT)
for heading, cell in (
    ("rx_rssi", level),
    ("RxLev", level),
    ("direction", lambda seq: (90, 180, 270, 45)[seq // 1500]),
    ("station", lambda seq: ("AP1", "AP2")[seq // 3000]),
):
    judge(heading, walk(heading, cell), lost_of, RIGHT, may_refuse=False)
sum_up()
