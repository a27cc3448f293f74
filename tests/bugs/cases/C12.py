"""A host is cut off, and meanwhile both towers are dead for 0.9 s, which the lead absorbs. The host
must stay `cut_off`.
"""

import collections

from bugs.harness.case import BUG, RIGHT, TMP, UNSURE, finish
from bugs.harness.commands import faults, rows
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

CUT = (3, "cut", "host-1", 7)


def rehearse(name, action):
    towers = [(6.3, action, tower, 0.9) for tower in ("tower-1", "tower-2")]
    return Run(
        name,
        TMP / "small.toml",
        "--segments=12",
        "--hosts=2",
        "--receivers-per-host=1",
        "--force",
        faults(CUT, *towers),
    )


def misses(run, host):
    return collections.Counter(
        (segment, cause)
        for segment, phone, _, cause, absent in rows(run.out)
        if phone % 2 + 1 == host and not absent and cause in ("feed", "off_air", "in_doubt")
    )


(TMP / "small.toml").write_text(STAND)
control, struck = rehearse("control", "pause"), rehearse("struck", "kill")
words = [run.result()["verdict"] for run in (control, struck)]
figure = (
    f"towers paused: {words[0]}, host-1 present and without slots {dict(misses(control, 1))}. "
    f"Towers killed: {words[1]}, host-1 {dict(misses(struck, 1))}, host-2 {dict(misses(struck, 2))}"
)
# If the other host lacked slots too, the towers were away for longer than the lead.
unsure = misses(control, 1) or misses(control, 2) or misses(struck, 2)
finish(UNSURE if unsure else BUG if misses(struck, 1) else RIGHT, figure)
