"""`predicted` is the expected share, also with a planned event."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import as_json, sets, simulate
from cases.marks import case


@case("V43")
def test_the_prediction_counts_a_planned_event_only_while_it_lasts():
    """An event that covers a small part of its segments must not count as covering them all."""
    scenario = write(
        "s.toml",
        f"""
budget = 100
packet_bytes = 100
segments = 10
promise = 0.9
deadline_ms = 5000
spread_ms = 4900
video.layer_packets = [20]
group = [{{ name = "a", phones = 4000, target_layer = 1, loss = 0.05 }}]
[[event]]
at_s = {0 if CONTROL else 7}
for_s = {20 if CONTROL else 2}
group = "a"
loss = 0.5
planned = true
""",
    )
    budget = as_json("plan", scenario)["min_budget"]
    group = simulate(scenario, *sets(budget=budget))["groups"][0]
    low, high = group["confidence_interval"]
    conclude(
        low - 0.005 <= group["predicted"] <= high + 0.005,
        f"predicted {group['predicted']:.2%}, measured {low:.2%} to {high:.2%}",
    )
