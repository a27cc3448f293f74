"""Modes whose traces have different numbers of spots must each weigh theirs equally."""

import random

from bugs.harness.case import CONTROL, write
from bugs.harness.claims import judge, share_is_kept, write_trace

coins = random.Random(1)
LOSSES = {"qpsk": [0.01 + 0.003 * spot for spot in range(7)], "qam": [0.02, 0.03, 0.04, 0.05, 0.25]}
for mode, losses in LOSSES.items():
    for spot, loss in enumerate(losses):
        lost = [coins.random() < loss for _ in range(100000)]
        # The control gives every phone the same traces, from 35 files for each mode.
        for copy in range(35 // len(losses) if CONTROL else 1):
            write_trace(f"{mode}/seat-{spot}-{copy}.txt", lost)
scenario = write(
    "s.toml",
    """
budget = 200
protect = "group"
segments = 50
[video]
layer_kbps = [40]
[[mode]]
name = "qpsk"
packet_bytes = 12
[[mode]]
name = "qam"
packet_bytes = 40
[[group]]
name = "a"
phones = 10000
target_layer = 1
[group.mode_trace]
qpsk = { file = "qpsk/seat-*.txt", format = "1-is-lost", interval_ms = 10 }
qam = { file = "qam/seat-*.txt", format = "1-is-lost", interval_ms = 10 }
""",
)
judge(lambda: share_is_kept(scenario, 0.0005))
