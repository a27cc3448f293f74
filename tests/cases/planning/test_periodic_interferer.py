"""An interferer beside a radio link."""

import json

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.commands import call, sets, simulate
from cases.marks import case

CELL = """budget = 41
segment_ms = 500
deadline_ms = 200
mode = [
  { name = "a", packet_bytes = 500, sinr_db = 2 },
  { name = "b", packet_bytes = 1000, sinr_db = 9 },
]
video.layer_kbps = [200, 500]
group = [{ name = "g", phones = 300, target_layer = 2, sinr_db = 22, fading.doppler_hz = 10 }]
[[event]]
at_s = 1
for_s = 13
group = "g"
"""
TRACE = 'trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 5 }'


@case("V267")
def test_the_advice_mends_a_periodic_trace_beside_a_radio_link():
    found = []
    for period in (10, 8):
        write("walk.txt", (int(at % period < 2) for at in range(3000)))
        cell, run = write("s.toml", CELL + ("loss = 0.2" if CONTROL else TRACE)), f"run{period}"
        need(simulate(cell, out=run)["verdict"] == "broken", "the event does no harm")
        advice = json.loads(call("advise", run).stdout)
        found.append((advice["budget"], simulate(cell, *sets(*advice["settings"]))["verdict"]))
    conclude(all(verdict == "kept" and budget < 200 for budget, verdict in found), found)
