"""A receiver stands still, and then its host is killed and starts again on its own sound disk.
With a deadline beyond the next block, nothing may be left unreported.

With --control, the receiver is left alone.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

STOP = [] if CONTROL else on("host-1/0", Kind.PAUSE, 2.5, 6.6)
LONG_DEADLINE = "--set=deadline_ms=3000", "--set=spread_ms=0"

cluster = LabCluster(2).start()
faults = STOP + on("host-1", Kind.KILL, 6.5, 7)
verdict = cluster.rehearse("run", faults, "--segments=10", *LONG_DEADLINE, wait_s=4)
cluster.tell("run", verdict)
conclude(verdict["verdict"] == "kept", f"{verdict['verdict']}: {verdict['reasons']}")
