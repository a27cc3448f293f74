"""The worst phone's bound must hold at every phase of a step and every offset in a trace."""

from bugs.harness.case import write
from bugs.harness.claims import judge, worst_phone_keeps_bound, write_trace

steps = write(
    "steps.toml",
    """
budget = 3000
packet_bytes = 16
spread_ms = 0
air = { period_ms = 76.92307692, on_ms = 20 }  # 13 windows in a segment.
[video]
layer_packets = [300, 300, 40]
[[group]]
name = "a"
phones = 3000
target_layer = 3
gilbert_elliott = { p = 1, r = 1, step_ms = 50 }
""",
)
strays = {1620, 5057, 15235, 21346, 23778, 24060, 30223, 61094, 83644, 105912}
write_trace("blips.txt", (packet % 40 == 0 or packet in strays for packet in range(120000)))
trace = write(
    "trace.toml",
    """
budget = 3000
packet_bytes = 16
[video]
layer_packets = [60, 40, 20]
[[group]]
name = "a"
phones = 3000
target_layer = 3
trace = { file = "blips.txt", format = "1-is-lost", interval_ms = 5 }
""",
)
judge(lambda: worst_phone_keeps_bound(steps), lambda: worst_phone_keeps_bound(trace))
