"""The simulcast row must not deliver less than a simulcast that can be written down."""

from bugs.harness.case import KESTREL, finish
from bugs.harness.claims import rival, simulcast_can
from bugs.harness.commands import as_json

possible = simulcast_can(
    KESTREL,
    [
        ("pitch-side", 4000, 1400),
        ("lower-bowl", 2000, 510),
        ("upper-tier", 1000, 385),
        ("concourse", 300, 205),
    ],
    750,
)
said = rival(as_json("plan", KESTREL, "--compare"), "simulcast")["mean_kbps"]
finish(
    int(said is not None and said < 0.99 * possible),
    f"simulcast in 2,500 slots: {said and round(said)} kbit/s said, {possible:.0f} possible",
)
