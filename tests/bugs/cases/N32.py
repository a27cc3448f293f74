"""The 95% interval must hold the mean over all seeds where other seeds draw a peak to shed."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import at_least, layercast

# In the control, every size that a seed can draw fits.
scenario = write(
    "s.toml",
    f"""
budget = {24 if CONTROL else 23}
packet_bytes = 16
segments = 200
shed_peaks = true
promise = 0.95
[video]
layer_packets = [5, 5, 5]
variation = 0.6
[[group]]
name = "a"
phones = 50
target_layer = 3
loss = 0
""",
)
runs = [layercast("simulate", scenario, f"seed={seed}") for seed in range(1, 31)]
need(all("verdict" in run for run in runs), "a seed was refused")
groups = [run["groups"][0] for run in runs]
mean = sum(group["share"] for group in groups) / len(groups)
intervals = [group["confidence_interval"] for group in groups]
outside = sum(not low <= mean <= high for low, high in intervals)
conclude(
    at_least(outside, len(groups), 0.05) > 1e-3,
    f"the mean over {len(groups)} seeds is {mean:.2%}, and {outside} intervals leave it out",
)
