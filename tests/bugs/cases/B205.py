"""Where sizes vary, `risk` must hold a rare shared fade, however many groups there are."""

import math

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import layercast

others = "".join(
    f'[[group]]\nname = "b{index}"\nphones = 10\ntarget_layer = 1\nloss = {0.01 + index * 0.001}\n'
    for index in range(30)
)
scenario = write(
    "s.toml",
    f"""
budget = 50
packet_bytes = 16
segments = 90
spread_ms = 0
[video]
layer_packets = [20]
variation = {0 if CONTROL else 0.05}
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0.05
shared_fades = {{ loss = 2e-5, burst_ms = 1000 }}
{others}""",
)
# A fade of 2 s takes a whole segment from all phones, and that is over 1% of the run.
least = 88 * 2e-5 * math.exp(-2)
risk = layercast("plan", scenario)["groups"][0]["risk"]
conclude(risk >= least, f"the risk is {risk:.2g}, and fades of 2 s alone break {least:.2g} of runs")
