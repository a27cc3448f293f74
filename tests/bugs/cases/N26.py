"""`risk` must allow for the phones that are dealt to one of a few dead spots among many."""

import random

from bugs.harness.case import conclude, write
from bugs.harness.claims import at_least, layercast, write_trace

SPOTS, DEAD, PHONES = 500, 1, 300
coins = random.Random(1)
for spot in range(SPOTS):
    loss = 0.97 if spot < DEAD else 0.001
    write_trace(f"spots/{spot}.txt", [coins.random() < loss for _ in range(1500)])
scenario = write(
    "s.toml",
    f"""
budget = 60
protect = "group"
segment_ms = 20
deadline_ms = 20
segments = 50
packet_bytes = 16
[video]
layer_packets = [10]
[coding]
packets = [60]
[[group]]
name = "a"
phones = {PHONES}
target_layer = 1
trace = {{ file = "spots/*.txt", format = "1-is-lost", interval_ms = 40 }}
""",
)
# Four phones at a dead spot miss over 1% by themselves.
least = at_least(4, PHONES, DEAD / SPOTS)
risk = layercast("plan", scenario)["risk"]
conclude(least <= risk < 10 * least, f"a risk of {risk:.2g}, where the truth is over {least:.2g}")
