"""A segment that began and passed its deadline while its host was frozen cannot be on time.

To freeze the hosts with their clocks is the same as to put everybody else's clock forward at once.
"""

import time

from bugs.harness.case import BUG, RIGHT, finish
from bugs.harness.cluster import bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

FREEZE = 1.15
scenario = "segments = 130\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
clock = OwnClock()
cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
run = Run(
    "run",
    scenario,
    "--cluster",
    cluster.path,
    "--receivers-per-host",
    1,
    "--wait",
    10,
    prefix=clock.prefix,
)
run.on_air()
inside = []
for turn in range(5):
    run.at(2.1 + 3.4 * turn)
    begin = time.monotonic() - run.zero + turn * FREEZE
    clock.put_forward(FREEZE)
    inside += [
        segment
        for segment in range(130)
        if begin + 0.05 < segment * 0.2 and segment * 0.2 + 0.3 < begin + FREEZE
    ]
verdict, counts = run.result(), run.counts()
late = sum(counts[segment, "none"] for segment in inside)
finish(
    BUG if late else RIGHT,
    (
        f"{verdict['verdict']}: {late} outcomes are present with every layer, in the {len(inside)} "
        "segments that lay wholly within a freeze"
    ),
)
