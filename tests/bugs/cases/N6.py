"""About as many runs must break as `risk` says, also where phones lose the same packets."""

from bugs.harness.case import write
from bugs.harness.claims import judge, risk_is_honest

shared = write(
    "shared.toml",
    """
budget = 50
packet_bytes = 16
segments = 60
shared_fades = { loss = 0.02, burst_ms = 20 }
[video]
layer_packets = [40]
[coding]
field = 2
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0
""",
)
alternating = write(
    "alternating.toml",
    """
budget = 80
packet_bytes = 16
[video]
layer_packets = [40]
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0.5
burst_packets = 1
""",
)
judge(lambda: risk_is_honest(shared, 120), lambda: risk_is_honest(alternating, 40))
