"""A feasible point of `sweep --simulate` must have the interval that `simulate` gives it."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import layercast

scenario = write(
    "s.toml",
    f"""
budget = 60
packet_bytes = 16
[video]
layer_kbps = [4]
variation = {0 if CONTROL else 0.3}
[[group]]
name = "a"
phones = 2000
target_layer = 1
loss = 0.1
""",
)
alone = layercast("simulate", scenario)["groups"][0]
point = layercast("sweep", scenario, "--vary=budget=60", "--simulate")["points"][0]
swept = point["groups"][0]
need(point["feasible"] and swept["measured"] == alone["share"], "the two runs differ")
low = alone["confidence_interval"][0]
conclude(
    abs(swept["measured_low"] - low) < 1e-6,
    f"the interval begins at {low:.3%} in simulate, and at {swept['measured_low']:.3%} in sweep",
)
