"""All towers and hosts restart at once. The hosts' disks know which blocks they had, so nothing
may be in doubt, although the towers' last records died with them.
"""

from bugs.harness.case import conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = on(("tower-1", "tower-2", "host-1", "host-2"), Kind.KILL, 3.1, 3.3)

verdict = LabCluster(2).start().rehearse("run", FAULTS, "--segments=8")
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
