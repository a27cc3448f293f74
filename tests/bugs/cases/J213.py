"""From 2.5 s on, all that goes to a host takes 1 s longer. The lead of 2 s covers that, so no
outcome may change.

With --control, nothing is delayed.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster
from bugs.harness.slow_way import SlowWay

MACHINE = ["host-1"]

cluster = LabCluster(1)
way = SlowWay([cluster.lab.nodes[name].node.address for name in MACHINE], 1_000_000)

options = "--segments=10", "--set=plan_ahead=10", "--set=spread_ms=0"
run = cluster.start().air("run", *options, "--phones=40")
run.at(2.5)
if not CONTROL:
    way.begin()
verdict = run.result()
cluster.tell("run", verdict)
spoilt = sorted({row.segment for row in rows("run") if row.absent or not row.layer})
conclude(
    not spoilt and not verdict["unreported"],
    f"{verdict['verdict']}; absent or without a layer in segments {spoilt}",
)
