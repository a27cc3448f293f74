"""An event that can cost no seat anything must not widen an interval."""

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import layercast

CELL = """
budget = 200
packet_bytes = 16
segments = 300
[video]
layer_packets = [40]
[[group]]
name = "a"
phones = 200
target_layer = 1
loss = {}
""".format(
    0.1 if CONTROL else [0.05, 0.1]
)
EVENT = '[[event]]\ngroup = "a"\nat_s = 0\nfor_s = 300\nloss = 0.001\n'

# The worst seat hears about 180 packets and needs 40, with the event or without it.
calm, struck = (
    layercast("simulate", write("s.toml", text))["groups"][0]["confidence_interval"][0]
    for text in (CELL, CELL + EVENT)
)
conclude(
    1 - struck <= 2 * (1 - calm),
    f"the lower limit is {calm:.3%}, and {struck:.3%} under an event that loses 0.1%",
)
