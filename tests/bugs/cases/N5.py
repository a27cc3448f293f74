"""video_headroom must allow for every spot."""

import random

from bugs.harness.case import write
from bugs.harness.claims import judge, video_headroom_holds, write_trace

coins = random.Random(1)
for spot in range(50):
    loss = 0.05 + 0.001 * spot if spot < 49 else 0.35
    write_trace(f"spots/s{spot}.txt", (coins.random() < loss for _ in range(40000)))
scenario = write(
    "s.toml",
    """
budget = 220
packet_bytes = 16
[video]
layer_packets = [100]
[[group]]
name = "a"
phones = 5000
target_layer = 1
trace = { file = "spots/s*.txt", format = "1-is-lost", interval_ms = 10 }
""",
)
judge(lambda: video_headroom_holds(scenario))
