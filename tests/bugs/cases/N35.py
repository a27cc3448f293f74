"""Spare slots must go to the risk first. Under shared fades, they must not raise it."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import layercast

scenario = write(
    "s.toml",
    f"""
budget = 160
packet_bytes = 16
segments = 100
segment_ms = 500
deadline_ms = 2000
{"spread_ms = 1500" if CONTROL else ""}
shared_fades = {{ loss = 0.005, burst_ms = 100 }}
[video]
layer_packets = [2, 1, 15, 2]
[[group]]
name = "a"
phones = 600
target_layer = 4
loss = 0.45
""",
)
plan = layercast("plan", scenario)
least = layercast("plan", scenario, f"budget={plan['min_budget']}")
widest = layercast("plan", scenario, "spread_ms=1500")
need(widest["risk"] < 1e-4, "the budget does not allow a risk of 1e-4")
conclude(
    plan["risk"] < 3e-4,
    f"the risk is {least['risk']:.2g} at {least['budget']} slots. At 160 it is {plan['risk']:.2g}"
    f" with the planner's spread of {plan['spread_ms']} ms, and {widest['risk']:.2g} with 1500",
)
