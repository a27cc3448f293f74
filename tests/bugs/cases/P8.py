"""A host that restarts must resume within 2 segments, or else the verdict must say that it did not.
"""

import sys

from bugs.harness.case import UNSURE
from bugs.harness.schedule import rehearse

SEGMENT_S, BACK_S = 0.2, 5.18
settings = ["segment_ms=200", "deadline_ms=1000", "spread_ms=750", "plan_ahead=20"]
far_hosts = {"delay_ms": 60, "only_for_hosts": True}
report, found = rehearse([(["host-2"], "kill", 4, BACK_S)], 3, 60, settings, far_hosts)
last_down = max((row.segment for row in found if row.absent == "down"), default=None)
if last_down is None:
    sys.exit(UNSURE)
late = ((last_down + 1) * SEGMENT_S - BACK_S) / SEGMENT_S
print("The verdict:", report["verdict"], "with slowest_resume", report["slowest_resume"])
print(f"its phones were back {late:.1f} segments after the restart")
sys.exit(late > 2 and report["verdict"] == "kept")
