"""On a trace, with constant sizes, a much larger budget must not deliver half the bitrate."""

import random

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import layercast, write_trace

coins = random.Random(1)
for spot in range(3):
    lost = [False]
    while len(lost) < 15000:
        lost.append(coins.random() < (2 / 3 if lost[-1] else 0.02 + 0.01 * spot))
    write_trace(f"spot{spot}.txt", lost)
TRACE = 'trace = { file = "spot*.txt", format = "1-is-lost", interval_ms = 10 }'
MODEL = "loss = [0.06, 0.11]\nburst_ms = 30"
scenario = write(
    "s.toml",
    f"""
budget = 400
segments = 300
[video]
layer_kbps = [300, 600, 1000]
[[group]]
name = "a"
phones = 100
target_layer = 1
{MODEL if CONTROL else TRACE}
""",
)
kbps = {n: layercast("plan", scenario, f"budget={n}")["mean_kbps"] for n in range(120, 220, 8)}
pairs = [(small, large) for small in kbps for large in kbps if large >= 1.1 * small]
small, large = min(pairs, key=lambda pair: kbps[pair[1]] / kbps[pair[0]])
less, more = (layercast("simulate", scenario, f"budget={n}")["mean_kbps"] for n in (small, large))
conclude(more > 0.9 * less, f"{small} slots deliver {less:.0f} kbit/s, and {large} {more:.0f}")
