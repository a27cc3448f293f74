"""With protect = "group", the smallest budget must keep the promise. A wide range of losses."""

from bugs.harness.case import write
from bugs.harness.claims import judge, share_is_kept

scenario = write(
    "s.toml",
    """
budget = 8000
promise = 0.88
protect = "group"
packet_bytes = 16
segments = 2
[video]
layer_packets = [500]
[[group]]
name = "a"
phones = 100000
target_layer = 1
loss = [0.01, 0.95]
""",
)
judge(lambda: share_is_kept(scenario, 0.003))
