"""A host's disk hangs and its link to the collectors fails. It plays a segment to its deadline, and
then loses power, while all its feed parents are killed. It was not `down` in that segment.
"""

from bugs.harness.case import conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

PLAYED = 3  # Its deadline is at 5 s.
FAULTS = (
    on("host-1", Kind.STALL, 4.6, 6.1)
    + on("host-1", Kind.CUT, 4.6, 6.3, "collector")
    + on("host-1", Kind.POWER, 6, 6.4)
    + on(("tower-1", "tower-2", "host-2"), Kind.KILL, 6, 6.2)
)

cluster = LabCluster(2, FAULTS).start()
verdict = cluster.rehearse("run", FAULTS, "--segments=10")
cluster.tell("run", verdict)
down = sum(row.segment == PLAYED and row.absent == "down" for row in rows("run"))
conclude(not down, f"{verdict['verdict']}: {down} outcomes of segment {PLAYED} are down")
