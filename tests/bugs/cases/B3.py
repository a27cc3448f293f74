"""Lost packets have rows, with marks of two values or one that is plainly apart. They must show."""

import random

from bugs.harness.case import need, write
from bugs.harness.tables import fit, judge, lost_of, one_in_ten, sum_up

PACKETS = 3000
LOST = one_in_ten(PACKETS)


def marked(heading, measure, *marks):
    draw = random.Random(1)
    cells = (draw.choice(marks) if seq in LOST else measure(draw) for seq in range(PACKETS))
    rows = (f"{seq},{cell}" for seq, cell in enumerate(cells))
    return fit(write("walk.csv", [f"seq,{heading}", *rows]), "received-seq", "--column=seq")


def round_trip(draw):
    return round(draw.lognormvariate(3, 0.3), 1)


def strength(draw):
    return round(draw.gauss(-70, 6))


need(marked("rtt", round_trip, -1)["status"] == 2, "one mark is not refused")
for name, answer in {
    "-1 and 0": marked("rtt", round_trip, -1, 0),
    "-1 and -2": marked("rtt", round_trip, -1, -2),
    "timeouts near 1000": marked("rtt", round_trip, 1000.1, 1000.2, 1000.3),
    "-127 dBm": marked("rssi", strength, -127),
}.items():
    judge(name, answer, lost_of, (len(LOST), PACKETS))
sum_up()
