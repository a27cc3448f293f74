"""Where sizes vary, the advice must keep a layer above every target that the run's budget sent."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.commands import new_directory, page_data, sets, simulate

scenario = write(
    "s.toml",
    f"""budget = 124
packet_bytes = 16
segments = 20
[video]
layer_packets = [20, 40, 20]
variation = {0 if CONTROL else 0.3}
[[group]]
name = "a"
phones = 200
target_layer = 2
loss = [0.05, 0.15]
burst_ms = 10
[[event]]
at_s = 2
for_s = 3
group = "a"
loss = 0.5
""",
)


def top_share(verdict):
    counts = verdict["groups"][0]["outside_events"]["layer_counts"]
    return counts[3] / sum(counts)


run = new_directory()
first = simulate(scenario, out=run)
need(first["verdict"] == "broken" and top_share(first) > 0.3, "the first run is not as meant")
settings = page_data(run)["advice"]["settings"]
after = top_share(simulate(scenario, *sets(*settings)))
conclude(
    after > top_share(first) / 2,
    f"layer 3 reached {top_share(first):.0%} of the outcomes, and {after:.0%} under {settings}",
)
