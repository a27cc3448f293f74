"""A mode that the limit closes."""

import re

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import call
from cases.marks import case

CELL = f"""budget = 30000
mode = [
  {{ name = "a", packet_bytes = 100, sinr_db = 0 }},
  {{ name = "b", packet_bytes = 1000, sinr_db = 12 }},
]
video.layer_kbps = [{7900 if CONTROL else 8100}]
group = [{{ name = "g", phones = 100, target_layer = 1, sinr_db = 5, fading = false }}]
"""


@case("V261")
def test_a_refusal_names_the_limit_that_closed_the_only_mode_heard():
    done = call("plan", write("s.toml", CELL))
    said = done.stdout + done.stderr
    names_the_cure = re.search("10,?000", said) and "longer segments" not in said
    conclude(done.returncode == 0 or names_the_cure, said[:400])


@case("V324")
def test_a_closed_mode_does_not_hide_the_cure_for_long_fades():
    cell = CELL.replace("sinr_db = 5,", "sinr_db = 30, loss = 0.1, burst_ms = 1000,")
    said = call("plan", write("s.toml", cell)).stdout
    conclude("longer deadline" in said, said[:400])
