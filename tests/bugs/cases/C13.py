"""The first tier stalls and returns. Then hosts 1 to 16 are paused. Hosts 17 to 28, which nothing
struck, must lose nothing.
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

HOSTS = 28


def pauses(at_s, last_host, for_s):
    return [(at_s, "pause", f"host-{number}", for_s) for number in range(1, last_host + 1)]


def rehearse(name, *struck):
    """Gives the verdict, and the outcomes of the hosts that no fault struck and that lacked
    slots.
    """
    run = Run(
        name,
        TMP / "small.toml",
        "--segments=11",
        f"--hosts={HOSTS}",
        "--receivers-per-host=1",
        "--force",
        faults(*struck),
    )
    word = run.result()["verdict"]
    return word, collections.Counter(
        (segment, cause)
        for segment, phone, _, cause, _ in rows(run.out)
        if phone % HOSTS >= 16 and cause in ("feed", "off_air", "in_doubt")
    )


(TMP / "small.toml").write_text(STAND)
# In the control, hosts 9 to 16 have given their seats at the towers up again before the second
# pause.
control = rehearse("control", *pauses(0.1, 8, 2), *pauses(5.25, 16, 5))
struck = rehearse("struck", *pauses(2.8, 8, 2), *pauses(5.25, 16, 5))
finish(
    UNSURE if control[1] else BUG if struck[1] else RIGHT,
    (
        f"3.15 s between the faults: {control[0]}, {dict(control[1])}. 0.45 s between: {struck[0]},"
        f" {dict(struck[1])}"
    ),
)
