"""Lost packets have rows too. Each trace loses a tenth or more, and must say so or be refused."""

import random

from bugs.harness.case import write
from bugs.harness.tables import fit, judge, lost_of, one_in_ten, sum_up

draw, lost = random.Random(2), one_in_ten(3000)


def read(rows, *options):
    return fit(write("t.csv", rows), "received-seq", "--column", "seq", *options)


def marked(heading, arrived, mark):
    return read(
        [f"seq,{heading}"] + [f"{i},{mark if i in lost else arrived(i)}" for i in range(3000)]
    )


gaps = ["time,seq,rssi"] + [
    f"{i / 50:.2f},{i},{draw.randint(-80, -60)}" for i in range(3000) if i not in lost
]
judge("arrivals only, with other columns", read(gaps), lost_of, (300, 3000), may_refuse=False)
for name, heading, arrived, mark in [
    ("round trip in seconds, blank if lost", "rtt", lambda i: f"{draw.uniform(.02, .04):.6f}", ""),
    ("round trip in seconds, 0 if lost", "rtt", lambda i: f"{draw.uniform(.02, .04):.6f}", 0),
    ("round trip below 1 ms, -1 if lost", "rtt", lambda i: f"{draw.uniform(.2, .9):.3f}", -1),
    (
        "round trip with its unit, n/a if lost",
        "rtt",
        lambda i: f"{draw.uniform(20, 40):.2f}ms",
        "n/a",
    ),
    ("round trip in ms, 999 if lost", "rtt", lambda i: f"{draw.uniform(20, 40):.1f}", 999),
    ("time of arrival, blank if lost", "arrived", lambda i: f"12:00:{i / 50:06.3f}", ""),
]:
    judge(name, marked(heading, arrived, mark), lost_of, (300, 3000))

gone = set(sorted(set(range(1, 2999)) - lost)[100:1100:100])
rows = ["seq,status"] + [
    f"{i},{'timeout' if i in lost else 'ok'}" for i in range(3000) if i not in gone
]
judge("a status, and ten rows missing", read(rows), lost_of, (310, 3000))
rows = ["seq,status"] + [f"{i},{'timeout' if i >= 2400 else 'ok'}" for i in range(3000)]
judge(
    "the offered `where`, and an outage at the end",
    read(rows, "--where", "status=ok"),
    lost_of,
    (600, 3000),
)
sum_up()
