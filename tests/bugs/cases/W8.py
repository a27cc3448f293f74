"""An event must strike no slot that starts at or after its end."""

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.commands import simulate


def missed_outside(at_s, for_s):
    verdict = simulate(
        write(
            "venue.toml",
            f"""
budget = 20
segments = 30
segment_ms = 200
spread_ms = 0
[video]
layer_packets = [20]
[[group]]
name = "lossless"
phones = 100
target_layer = 1
loss = 0
[[event]]
at_s = {at_s}
for_s = {for_s}
group = "*"
loss = 1
""",
        )
    )
    outside = verdict["groups"][0]["outside_events"]
    missed = outside["present"] - outside["reached"]
    print(f"at_s = {at_s}, for_s = {for_s}: {missed} misses outside events")
    return missed


if missed_outside(1.0, 1.0):
    finish(UNSURE, "the control missed too")
missed = missed_outside(1.6, 0.8)
finish(int(missed > 0), f"{missed} misses outside events, on a channel that loses nothing")
