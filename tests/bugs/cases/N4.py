"""Best effort must keep the promises without their margin where that fits."""

from bugs.harness.case import EXAMPLES, write
from bugs.harness.claims import best_effort_keeps_what_fits, judge

varying = write(
    "varying.toml",
    """
budget = 1000
packet_bytes = 16
spread_ms = 0
shed_peaks = true
[video]
layer_packets = [26, 8, 4]
variation = 0.3
[[group]]
name = "g0"
phones = 100
target_layer = 3
loss = 0.05
burst_ms = 60
[[group]]
name = "g1"
phones = 3000
target_layer = 2
loss = 0.33
""",
)
constant = write(
    "constant.toml",
    """
budget = 1000
packet_bytes = 16
[video]
layer_packets = [36, 57, 3]
[[group]]
name = "g0"
phones = 100
target_layer = 3
loss = 0.04
[[group]]
name = "g1"
phones = 3000
target_layer = 3
loss = 0.36
burst_packets = 5
""",
)
judge(
    *(
        lambda each=each: best_effort_keeps_what_fits(each)
        for each in (EXAMPLES / "tight-cell.toml", constant, varying)
    )
)
