"""`risk` must allow for shared fades in every segment, also where peaks cause most misses."""

import math

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import layercast

SEGMENTS, FADED, FADE_S = 60, 0.0005, 4
write("sizes.csv", ["layer1", *[640 if CONTROL else 160] * 29, 640])
scenario = write(
    "s.toml",
    f"""
budget = 100
packet_bytes = 16
segments = {SEGMENTS}
shed_peaks = true
spread_ms = 0
shared_fades = {{ loss = {FADED}, burst_ms = {1000 * FADE_S} }}
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 1000
target_layer = 1
loss = 0.3
""",
)
# One whole segment in 60 breaks the promise. So does any fade that covers one, whatever the plan.
covers = math.exp(-1 / FADE_S) * FADE_S * (1 - math.exp(-1 / FADE_S))
floor = 1 - math.exp(-FADED / FADE_S * (SEGMENTS - 1) * covers)
least = layercast("plan", scenario)["min_budget"]
risk, budget = min(
    (layercast("plan", scenario, f"budget={budget}")["risk"], budget)
    for budget in range(least, least + 6)
)
conclude(
    risk > floor / 2, f"at {budget} slots the risk is given as {risk:.2g}, and is over {floor:.2g}"
)
