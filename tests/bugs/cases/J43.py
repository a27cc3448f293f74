"""The 95% interval must hold the mean also where phones lose the same packets."""

from bugs.harness.case import conclude, write
from bugs.harness.commands import simulate

SEEDS = 60
# A phone hears every other slot, which is just enough unless the rows are singular.
write("turns.txt", "01" * 100_000 + "\n")
scenario = write(
    "s.toml",
    """budget = 80
packet_bytes = 16
spread_ms = 0
[video]
layer_packets = [40]
[coding]
scheme = "systematic"
packets = [80]
[[group]]
name = "a"
phones = 400
target_layer = 1
trace = { file = "turns.txt", format = "1-is-lost", interval_ms = 12.5 }
""",
)
groups = [simulate(scenario, "--seed", seed)["groups"][0] for seed in range(1, SEEDS + 1)]
mean = sum(group["share"] for group in groups) / SEEDS
held = sum(low <= mean <= high for low, high in (group["confidence_interval"] for group in groups))
conclude(held >= 0.85 * SEEDS, f"{held} of {SEEDS} intervals hold the mean of {mean:.2%}")
