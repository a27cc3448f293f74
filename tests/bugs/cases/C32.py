"""A receiver stands still while its host is cut off. The host is then killed, and starts again on
its own sound disk. With a deadline beyond the next block, nothing may be left unreported.

With --control, the receiver is left alone.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

STOP = [] if CONTROL else on("host-1/0", Kind.PAUSE, 2.5, 7.7)
LONG_DEADLINE = "--set=deadline_ms=3000", "--set=spread_ms=0"

cluster = LabCluster(2).start()
faults = STOP + on("host-1", Kind.CUT, 1, 7.8) + on("host-1", Kind.KILL, 7.6, 8)
verdict = cluster.rehearse("run", faults, "--segments=11", *LONG_DEADLINE, wait_s=5)
cluster.tell("run", verdict)
conclude(not verdict["unreported"], f"{verdict['verdict']}: {verdict['reasons']}")
