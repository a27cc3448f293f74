"""A host restarts twice, and each time its network comes back about half a second after it does.
That wait is not the host's own delay, so the run must not be `broken` for a slow resumption.

With --control, the network stays away for 2 s, which is the worse fault.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = []
for at, wait in (2, 0.5), (7, 0.65):
    FAULTS += on("host-1", Kind.KILL, at - 1, at)
    FAULTS += on("host-1", Kind.CUT, at - 0.5, at + (2 if CONTROL else wait))
SHORT_SEGMENTS = "--set=segment_ms=250", "--set=plan_ahead=24", "--set=budget=600"

verdict = LabCluster(2).start().rehearse("run", FAULTS, "--segments=44", *SHORT_SEGMENTS)
conclude(
    verdict["slowest_resume"] <= 2,
    f"{verdict['verdict']}; slowest_resume {verdict['slowest_resume']}; {verdict['reasons']}",
)
