"""A poor seat with bursts on top."""

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.commands import call
from cases.marks import fault_case

CELL = """budget = 8
segments = 20
promise = 0.9
mode = [{ name = "a", packet_bytes = 1000, sinr_db = 5 }]
video.layer_kbps = [40]
[[group]]
name = "g"
phones = 300
target_layer = 1
sinr_db = 6
fading = { doppler_hz = 0.5, rician_k = 20 }
"""


@fault_case("V268")
def test_the_advice_for_five_packets_is_not_given_up():
    cell = write("s.toml", CELL + ("" if CONTROL else "loss = 0.02\nburst_ms = 10\n"))
    done = call("simulate", cell, "--best-effort", "--out=run")
    need(done.returncode == 1, "the run is not broken")
    conclude("given up" not in done.stderr, done.stderr[-100:])
