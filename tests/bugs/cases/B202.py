"""The 95% interval must hold the mean over all seeds where an event meets sizes that vary."""

from statistics import fmean

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import at_least, layercast

scenario = write(
    "s.toml",
    f"""
budget = 80
packet_bytes = 16
spread_ms = 0
segments = 10
[video]
layer_packets = [{50 if CONTROL else 40}]
variation = {0 if CONTROL else 0.5}
[coding]
scheme = "systematic"
[[group]]
name = "a"
phones = 300
target_layer = 1
loss = 0.05
[[event]]
at_s = 5
for_s = 1
group = "a"
loss = 0.35
""",
)
groups = [layercast("simulate", scenario, f"seed={seed}")["groups"][0] for seed in range(1, 41)]
mean = fmean(group["share"] for group in groups)
intervals = [group["confidence_interval"] for group in groups]
outside = sum(not low <= mean <= high for low, high in intervals)
conclude(
    at_least(outside, len(groups), 0.05) > 1e-3,
    f"the mean over the seeds is {mean:.2%}, and {outside} of {len(groups)} intervals leave it out",
)
