"""Three hosts are paused, and are cut off before they wake and for 2.5 s after. Their phones
must be absent throughout, and never present and `in_doubt`.

With --control, each cut begins before its pause does.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = []
for host, at in ("host-1", 1), ("host-2", 1.33), ("host-3", 1.67):
    FAULTS += on(host, Kind.PAUSE, at, at + 3.5)
    FAULTS += on(host, Kind.CUT, at + (-0.5 if CONTROL else 1), at + 6)
SHORT_SEGMENTS = "--set=segment_ms=100", "--set=plan_ahead=60"

verdict = LabCluster(4).start().rehearse("run", FAULTS, "--segments=80", *SHORT_SEGMENTS)
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
