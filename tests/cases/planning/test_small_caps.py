"""The cap in a small budget."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import as_json, sets
from cases.marks import case

CELL = f"""segment_ms = 100
group = [{{ name = "g", phones = 1000, target_layer = {1 if CONTROL else 4}, loss = 0.01 }}]
[video]
layer_kbps = {[800] if CONTROL else [100, 200, 350, 500]}
variation = 0.5
capped = true
keep_bytes = 0.5
"""


@case("V263")
def test_a_third_more_slots_raise_the_cap():
    tight, roomy = (as_json("plan", write("s.toml", CELL), *sets(budget=n)) for n in (9, 12))
    conclude(
        roomy["mean_kbps"] > 1.1 * tight["mean_kbps"],
        f"{tight['mean_kbps']:.0f} kbit/s in 9 slots, and {roomy['mean_kbps']:.0f} in 12",
    )
