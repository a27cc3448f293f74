"""With protect = "group", the smallest budget must keep the promise. Steps, and sizes that vary."""

from bugs.harness.case import write
from bugs.harness.claims import judge, share_is_kept

scenario = write(
    "s.toml",
    """
budget = 1000
protect = "group"
packet_bytes = 16
shed_peaks = true
segment_ms = 1200
air = { period_ms = 80, on_ms = 20 }
[video]
layer_packets = [20, 40]
variation = 0.02
[[group]]
name = "a"
phones = 3000
target_layer = 2
gilbert_elliott = { p = 0.95, r = 1, step_ms = 100 }
""",
)
judge(lambda: share_is_kept(scenario, 0.002))
