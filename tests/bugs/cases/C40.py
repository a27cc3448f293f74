"""A host is cut off for 4 s, comes back, and delivers all that it owes. 2 s later it dies together
with a tower, and both start again on their own disks. Its gap must be `down`, and never `in_doubt`.

With --control, the tower lives.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

cluster = LabCluster(2).start()
faults = on("host-1", Kind.CUT, 1, 5) + on("host-1", Kind.KILL, 7.1, 9)
faults += [] if CONTROL else on("tower-1", Kind.KILL, 7, 9)
verdict = cluster.rehearse("run", faults, "--segments=11")
cluster.tell("run", verdict)
doubted = {row.segment for row in rows("run") if row.cause == "in_doubt"}
conclude(not doubted, f"{verdict['verdict']}; in doubt {doubted}; {verdict['reasons'][-1:]}")
