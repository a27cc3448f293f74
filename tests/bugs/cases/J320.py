"""As J210, but the frozen tower dies before the machine's network returns, so it never tells the
host of its lapse. Nothing that is 2 s late may be on time.

With --control, only one member freezes.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from bugs.harness.shim import OwnClock
from promises.faults import Kind

MACHINE = ["host-1", "tower-1", "store-1", *([] if CONTROL else ["store-2"])]

cluster = LabCluster(1)
clock = OwnClock()
for name, node in cluster.lab.nodes.items():
    if name not in MACHINE:
        node._command = [*clock.prefix, *node._command]
own = "{ " + ", ".join(cluster.lab.nodes[name].node.address for name in MACHINE) + " }"
rules = [f"ip saddr {own} ip daddr != {own} drop", f"ip daddr {own} ip saddr != {own} drop"]

run = cluster.start().air("run", "--segments=16", "--set=plan_ahead=16", prefix=clock.prefix)
run.at(1.5)
with cluster.lab._network._filtering(rules):
    clock.put_forward(3)
    run.at(8.5)
    cluster.strike(on("tower-1", Kind.KILL, 8.5, 999), run)
    run.at(9.5)
verdict = run.result()
cluster.tell("run", verdict)
# By the machine's own clock, segments 2 to 6 were on air between its waking and its return.
on_time = {row.segment for row in rows("run") if row.layer and not row.absent}
late = sorted(on_time & {2, 3, 4, 5, 6})
conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")
