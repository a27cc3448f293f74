"""Late decodes are not on time even if their host dies before it learns of its tower's freeze.

As J320, but the host still reaches the collectors, and is killed along with the tower.
"""

from bugs.harness.case import conclude, need
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from bugs.harness.shim import OwnClock
from promises.faults import Kind

MACHINE = ["host-1", "tower-1", "store-1", "store-2"]
COLLECTORS = ["collector-1", "collector-2", "collector-3"]

cluster = LabCluster(1)
clock = OwnClock()
for name, node in cluster.lab.nodes.items():
    if name not in MACHINE:
        node._command = [*clock.prefix, *node._command]
own, near = (
    "{ " + ", ".join(cluster.lab.nodes[name].node.address for name in names) + " }"
    for names in (MACHINE, MACHINE + COLLECTORS)
)
rules = [f"ip saddr {own} ip daddr != {near} drop", f"ip daddr {own} ip saddr != {near} drop"]

options = "--segments=14", "--set=plan_ahead=14"
run = cluster.start().air("run", *options, prefix=clock.prefix, wait_s=4)
run.at(1.5)
with cluster.lab._network._filtering(rules):
    clock.put_forward(3)
    cluster.strike(on(("tower-1", "host-1"), Kind.KILL, 8.5, 999), run)
    run.at(9.5)
verdict = run.result()
cluster.tell("run", verdict)
played = [row for row in rows("run") if 2 <= row.segment <= 6]
need(played, "the host reported nothing after the freeze")
late = sorted({row.segment for row in played if row.layer and not row.absent})
conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")
