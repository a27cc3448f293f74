"""The 95% interval must hold the mean over all seeds where the seed also draws the sizes."""

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import at_least, layercast

# The control has one such draw of sizes for all seeds.
PEAK = write("sizes.csv", ["layer1", *[320] * 29, 518])
sizes = f'sizes = "{PEAK}"' if CONTROL else "layer_packets = [20]\nvariation = 0.62"
scenario = write(
    "s.toml",
    f"""
budget = 32
packet_bytes = 16
[video]
{sizes}
[coding]
scheme = "systematic"
packets = [32]
[[group]]
name = "a"
phones = 300
target_layer = 1
loss = 0.001
""",
)
groups = [layercast("simulate", scenario, f"seed={seed}")["groups"][0] for seed in range(1, 41)]
mean = sum(group["share"] for group in groups) / len(groups)
intervals = [group["confidence_interval"] for group in groups]
outside = sum(not low <= mean <= high for low, high in intervals)
conclude(
    at_least(outside, len(groups), 0.05) > 1e-3,
    f"the mean over {len(groups)} seeds is {mean:.2%}, and {outside} intervals leave it out",
)
