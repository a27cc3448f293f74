"""On a trace, the one stream of `--compare` must be one that every promised group can decode."""

import random

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import layercast, rival, write_trace

coins = random.Random(1)
lost = [False]
while len(lost) < 20000:
    lost.append(coins.random() < (0.5 if lost[-1] else 0.1))
write_trace("walk.txt", lost)
TRACE = 'trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 10 }'
MODEL = "loss = 0.167\nburst_ms = 20"
scenario = write(
    "s.toml",
    f"""
budget = 80
packet_bytes = 16
segments = 400
spread_ms = 0
[video]
layer_packets = [28, 50]
[[group]]
name = "a"
phones = 600
target_layer = 1
{MODEL if CONTROL else TRACE}
""",
)
rows = {
    budget: rival(layercast("plan", scenario, f"budget={budget}", "--compare"), "one-stream")
    for budget in range(56, 84, 2)
}
need(all(row["min_budget"] <= budget for budget, row in rows.items()), "one stream does not fit")
budget = min(rows, key=lambda each: rows[each]["worst_success"])
worst = rows[budget]["worst_success"]
conclude(worst >= 0.9895, f"at {budget} slots, one stream reaches the worst phone in {worst:.2%}")
