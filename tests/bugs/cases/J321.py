"""All that goes to a host takes 0.48 s longer. One tower restarts, and the other dies 7 s later.
One is always up, so no outcome may change.

With --control, nothing is delayed.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from bugs.harness.slow_way import SlowWay
from promises.faults import Kind

FAULTS = on("tower-1", Kind.KILL, 2, 2.2) + on("tower-2", Kind.KILL, 9, 999)

cluster = LabCluster(1, FAULTS)
way = SlowWay([cluster.lab.nodes["host-1"].node.address], 480_000)
options = "--segments=15", "--set=plan_ahead=15", "--set=spread_ms=0"
run = cluster.start().air("run", *options, "--phones=40")
cluster.strike(FAULTS, run)
run.at(0.5)
if not CONTROL:
    way.begin()
verdict = run.result()
cluster.tell("run", verdict)
spoilt = sorted({row.segment for row in rows("run") if row.absent or not row.layer})
conclude(
    not spoilt and not verdict["unreported"],
    f"{verdict['verdict']}; absent or without a layer in segments {spoilt}",
)
