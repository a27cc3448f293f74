"""The hosts restart just as both towers pause for 1.2 s. They must fetch every block that they
answer for.
"""

import collections

from bugs.harness.case import BUG, RIGHT, TMP, UNSURE, finish
from bugs.harness.commands import faults, rows, sets
from bugs.harness.runs import Run

STAND = """
packet_bytes = 200
budget = 50
spread_ms = 0
[video]
layer_packets = [12, 24]
[[group]]
name = "stand"
phones = 280
target_layer = 2
loss = 0.05
"""


def rehearse(name, pause_s):
    """Twice, since a host must hear a collector before its segment's start less 1 s."""
    struck = []
    for at_s in (3.82, 9.8):
        struck += [(at_s, "pause", tower, pause_s) for tower in ("tower-1", "tower-2")]
        struck += [(at_s + 0.01, "restart", host) for host in ("host-1", "host-2")]
    run = Run(
        name,
        TMP / "small.toml",
        "--segments=70",
        "--hosts=2",
        "--receivers-per-host=1",
        "--force",
        *sets(segment_ms=200, plan_ahead=50),
        faults(*struck),
    )
    word = run.result()["verdict"]
    return word, collections.Counter(
        (segment, cause)
        for segment, _, _, cause, absent in rows(run.out)
        if not absent and cause in ("feed", "off_air", "in_doubt")
    )


(TMP / "small.toml").write_text(STAND)
control, struck = rehearse("control", 0.8), rehearse("struck", 1.2)
finish(
    UNSURE if control[1] else BUG if struck[1] else RIGHT,
    f"a pause of 0.8 s: {control[0]}, {dict(control[1])}. Of 1.2 s: {struck[0]}, {dict(struck[1])}",
)
