"""A column of delays counts from its least, however few packets have that."""

import random

from cases.harness.case import conclude, need, write
from cases.harness.tables import fit
from cases.marks import case


@case("N315")
def test_late_packets_are_lost_where_most_are_late() -> None:
    draw = random.Random(1)
    rows = [
        f"{seq},{20 + 5 * draw.random() + 2000 * (seq % 10000 < 6000):.1f}"
        for seq in range(30000)
        if draw.random() > 0.01
    ]
    walk = write("walk.csv", ["seq,delay_ms", *rows])
    answer = fit(walk, "received-seq", "--column=seq", "--sent=30000", interval=10)
    need("spots" in answer, answer["stderr"])
    loss = answer["spots"][0]["mean_loss"]
    conclude(0.6 <= loss < 0.61, f"60% came 2 s late, and {loss:.1%} count as lost")
