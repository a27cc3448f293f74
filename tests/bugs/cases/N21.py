"""Where sizes vary, slots beyond the promises' need must go to the layers above the targets."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import layercast

scenario = write(
    "s.toml",
    f"""
budget = {190 if CONTROL else 180}
segments = 100
[video]
layer_kbps = [300, 1000, 2000]
variation = 0.3
[[group]]
name = "a"
phones = 1000
target_layer = 1
loss = [0.05, 0.12]
burst_ms = 40
""",
)
# One fixed split for all segments, which the planner itself certifies.
BY_HAND = "coding.packets=[76,104,0]"
need(layercast("plan", scenario, BY_HAND)["feasible"], "the split by hand keeps no promise")
by_hand = layercast("simulate", scenario, BY_HAND)["mean_kbps"]
planned = layercast("simulate", scenario)["mean_kbps"]
conclude(planned >= 0.98 * by_hand, f"planned {planned:.0f} kbit/s, and by hand {by_hand:.0f}")
