"""With a spread and shared fades, the 95% interval must hold the mean also beside a mild event."""

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.commands import simulate

SEEDS = 40
CELL = """budget = 30
packet_bytes = 16
segments = 40
segment_ms = 100
spread_ms = 900
shared_fades = { loss = 0.15, burst_ms = 10 }
[video]
layer_packets = [20]
[coding]
scheme = "systematic"
packets = [26]
[[group]]
name = "a"
phones = 200
target_layer = 1
loss = 0.01
"""
EVENTS = "".join(f'[[event]]\nat_s = {at}\nfor_s = 1\ngroup = "a"\nloss = 0.01\n' for at in (1, 3))

scenario = write("s.toml", CELL + ("" if CONTROL else EVENTS))
groups = [simulate(scenario, "--seed", seed)["groups"][0] for seed in range(1, SEEDS + 1)]
mean = sum(group["share"] for group in groups) / SEEDS
held = sum(low <= mean <= high for low, high in (group["confidence_interval"] for group in groups))
conclude(held >= 0.8 * SEEDS, f"{held} of {SEEDS} intervals hold the mean of {mean:.1%}")
