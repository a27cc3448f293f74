"""A host's machine is frozen with its clock for 0.19 s, and from then on all that goes to it takes
0.2 s longer. With 0.15 s to decode, all that it plays afterwards is late, and must not count.

With --control, nothing is delayed.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster
from bugs.harness.shim import OwnClock
from bugs.harness.slow_way import SlowWay

MACHINE = ["host-1"]

cluster = LabCluster(1)
clock = OwnClock()
for name, node in cluster.lab.nodes.items():
    if name not in MACHINE:
        node._command = [*clock.prefix, *node._command]
way = SlowWay([cluster.lab.nodes[name].node.address for name in MACHINE], 200_000)

options = "--segments=10", "--set=plan_ahead=10", "--set=spread_ms=0", "--set=deadline_ms=150"
run = cluster.start().air("run", *options, "--phones=40", prefix=clock.prefix)
run.at(2.5)
if not CONTROL:
    way.begin()
clock.put_forward(0.19)
verdict = run.result()
cluster.tell("run", verdict)
late = sorted({row.segment for row in rows("run") if row.layer and not row.absent} & {*range(4, 9)})
conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")
