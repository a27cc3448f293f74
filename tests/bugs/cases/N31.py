"""The 95% interval must hold the mean over all seeds where a seed may deal no bad seat, be it
bad by itself or only under an event."""

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import at_least, layercast

LOSS = 0.35 if CONTROL else [0, 0.4]
SEEDS = 20


def groups_with(channel):
    scenario = write(
        "s.toml",
        f"""
budget = 180
packet_bytes = 16
segments = 500
[video]
layer_packets = [100]
[coding]
scheme = "systematic"
packets = [180]
[[group]]
name = "a"
phones = 5
target_layer = 1
{channel}
""",
    )
    return [layercast("simulate", scenario, f"seed={1 + at}")["groups"][0] for at in range(SEEDS)]


def left_out(mean, groups):
    intervals = [group["confidence_interval"] for group in groups]
    return sum(not low <= mean <= high for low, high in intervals)


always = groups_with(f"loss = {LOSS}")
mean = always[0]["predicted"]  # Exact, since losses are independent and the code is dense.
for_half = groups_with(f'loss = 0\n[[event]]\ngroup = "a"\nat_s = 0\nfor_s = 250\nloss = {LOSS}')
outside = [left_out(mean, always), left_out((1 + mean) / 2, for_half)]
conclude(
    at_least(max(outside), SEEDS, 0.05) > 1e-3,
    f"of {SEEDS} intervals, these leave the mean out without an event and with one: {outside}",
)
