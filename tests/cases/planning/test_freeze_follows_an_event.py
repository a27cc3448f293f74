"""`--freeze` keeps the plan of the file, also when a planned event is changed."""

from cases.harness.case import CONTROL, write
from cases.harness.commands import new_directory, sets
from cases.harness.tables import ask, record, sum_up
from cases.marks import case

SCENARIO = """
budget = 100
packet_bytes = 100
spread_ms = 0
video.layer_packets = [20, 55]
group = [
  { name = "a", phones = 500, target_layer = 1, loss = 0.05 },
  { name = "b", phones = 500, target_layer = 1, loss = 0.05 },
]
event = [{ at_s = 5, for_s = 5, group = "a", loss = 0.5, planned = true }]
"""


@case("V42")
def test_a_frozen_plan_does_not_learn_that_an_event_comes_late_or_lasts_longer():
    """Segment 17 is calm in the file. Under --freeze it must keep its packets, or be refused."""
    scenario = write("s.toml", SCENARIO)

    def packets(*options):
        plan = ask("plan", scenario, "--segment=17", *options)
        return None if plan["status"] == 2 else [layer["packets"] for layer in plan["layers"]]

    of_file = packets()
    for change in ["loss=0.7"] if CONTROL else ["at_s=15", "for_s=15"]:
        options = ["--freeze", *sets(f"event.1.{change}")]
        frozen = packets(*options)
        verdict = ask("simulate", scenario, *options, "--out", new_directory()).get("verdict")
        record(change, frozen in (of_file, None), f"{frozen}, the file's {of_file}; {verdict}")
    sum_up()
