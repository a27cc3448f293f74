"""On a stream of 320 MB/s, a cut of 1.2 s must leave no present phone without slots.

Most slots are idle, so any machine can carry it.
"""

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.commands import rows
from bugs.harness.runs import Run

SCENARIO = """
segments = 80
segment_ms = 100
plan_ahead = 80
spread_ms = 0
packet_bytes = 16000
budget = 2000
[video]
layer_packets = [4]
[coding]
packets = [6]
[[group]]
name = "stand"
phones = 4
target_layer = 1
loss = 0.0001
[[fault]]
at_s = 3
for_s = 1.2
action = "cut"
node = "host-1"
"""
run = Run("run", SCENARIO, "--force")
run.result()
dry = [
    row for row in rows(run.out) if not row.absent and row.cause in ("feed", "off_air", "in_doubt")
]
struck, spared = (sum(row.phone % 2 == host for row in dry) for host in (0, 1))
finish(
    UNSURE if spared else BUG if struck else RIGHT,
    f"{struck} present outcomes lacked slots on the host that was cut off, {spared} on the other",
)
