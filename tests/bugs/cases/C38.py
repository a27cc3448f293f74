"""A machine with a tower and a host is frozen with its clock for 3 s, and its network returns 7 s
after it wakes. All that it plays meanwhile is 2 s past its deadline, so none of it may be on time.
The operator and the other tower are sound throughout. The freeze is a leap of all other clocks.

With --control, the tower is on another machine.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster
from bugs.harness.shim import OwnClock

MACHINE = ["host-1"] if CONTROL else ["host-1", "tower-1"]

cluster = LabCluster(1)
clock = OwnClock()
for name, node in cluster.lab.nodes.items():
    if name not in MACHINE:
        node._command = [*clock.prefix, *node._command]
own = "{ " + ", ".join(cluster.lab.nodes[name].node.address for name in MACHINE) + " }"
rules = [f"ip saddr {own} ip daddr != {own} drop", f"ip daddr {own} ip saddr != {own} drop"]

run = cluster.start().air("run", "--segments=16", "--set=plan_ahead=10", prefix=clock.prefix)
run.at(1.5)
with cluster.lab._network._filtering(rules):
    clock.put_forward(3)
    run.at(8.5)
verdict = run.result()
cluster.tell("run", verdict)
# By the machine's own clock, segments 2 to 6 were on air between its waking and its return.
on_time = {row.segment for row in rows("run") if row.layer and not row.absent}
late = sorted(on_time & {2, 3, 4, 5, 6})
conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")
