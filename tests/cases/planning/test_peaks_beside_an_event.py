"""A planned event does not flatter the segments that lie outside it."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import as_json, sets, simulate
from cases.marks import case

SCENARIO = """
budget = 100
packet_bytes = 100
spread_ms = 0
video.sizes = "sizes.csv"
group = [{ name = "a", phones = 5000, target_layer = 1, loss = 0.2 }]
"""
EVENT = 'event = [{ at_s = 20, for_s = 80, group = "a", loss = 0.05, planned = true }]'


@case("V84")
def test_the_mean_success_counts_peaks_outside_a_planned_event():
    write("sizes.csv", ["layer1", *[3000] * 20, *[1000] * 80])
    scenario = write("s.toml", SCENARIO + ("" if CONTROL else EVENT))
    budget = sets(budget=as_json("plan", scenario)["min_budget"])
    said = as_json("plan", scenario, *budget)["groups"][0]
    found = simulate(scenario, *budget)["groups"][0]
    conclude(
        1 - said["mean_success"] > (1 - found["share"]) / 1.5,
        f"mean_success is {said['mean_success']:.5f}, and worst_success "
        f"{said['worst_success']:.5f}, of phones that are alike and reach {found['share']:.5f}",
    )
