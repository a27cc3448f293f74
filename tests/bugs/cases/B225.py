"""A host's machine is frozen with its clock for 2 s, and its network returns 5 s later. The other
host and the collectors bear out the cut, so every segment that it lacks is absence.

The freeze is two leaps of all other clocks. With --control, there is only the cut.
"""

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster
from bugs.harness.shim import OwnClock

cluster = LabCluster(2)
clock = OwnClock()
for name, node in cluster.lab.nodes.items():
    if name != "host-1":
        node._command = [*clock.prefix, *node._command]
address = cluster.lab.nodes["host-1"].node.address
options = ["--segments=60", "--set=segment_ms=200", "--set=deadline_ms=200", "--set=spread_ms=0"]
run = cluster.start().air(
    "run", *options, "--phones=40", "--set=plan_ahead=50", prefix=clock.prefix
)
run.at(1.5)
with cluster.lab._network._filtering([f"ip {end} {address} drop" for end in ("saddr", "daddr")]):
    for at in (2, 3):
        run.at(at)
        clock.put_forward(0 if CONTROL else 1)
    run.at(7.5)
verdict = run.result()
cluster.tell("run", verdict)
# From 22 on it had no slot, so no decode needs a reading. A host that is short of CPU may prove no
# cut at all, and then the case cannot tell, or be slow to catch up after it, which is not this bug.
late = [row for row in rows("run") if row.segment >= 22]
absent = {row.segment for row in late if row.absent}
in_doubt = {row.segment for row in late if row.cause == "in_doubt" and not row.absent}
need(absent and min(absent) <= 36, f"no cut was proven: {verdict['reasons']}")
doubted = sorted(segment for segment in in_doubt if segment <= max(absent))
figure = f"absent from {min(absent)} to {max(absent)}; in doubt {doubted}"
need(all(segment >= min(absent) for segment in doubted), f"the cut was proven late: {figure}")
conclude(not doubted, f"{verdict['verdict']}; {figure}; {verdict['reasons'][1:]}")
