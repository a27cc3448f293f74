"""Fixed bearers and the limit on a layer's packets."""

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import call
from cases.marks import case

CELL = """budget = 14500
segments = 4
mode = [{ name = "a", packet_bytes = 100 }, { name = "b", packet_bytes = 150 }]
video.layer_kbps = [8100]
coding.bearers = "fixed"
group = [{ name = "g", phones = 1, target_layer = 1, loss = 0.001, mode_loss = { b = 0.4 } }]
"""
EVENT = 'event = [{ at_s = 2, for_s = 1, group = "*", loss = 0.002, planned = true }]'


@case("V260")
def test_no_bearer_takes_a_layer_past_the_limit():
    done = call("simulate", write("s.toml", CELL + ("" if CONTROL else EVENT)), "--out=run")
    conclude(done.returncode == 0, f"status {done.returncode}: {done.stderr[-200:]}")
