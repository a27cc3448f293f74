"""One host is cut off from everybody. A pause of the collectors must not make its phones count as
misses.
"""

import sys

from bugs.harness.case import UNSURE
from bugs.harness.schedule import each, rehearse

cut = (["host-2"], "cut", 3, 9)
control, _ = rehearse([cut], 3, 16)
print("The cut alone:", control["verdict"], control["absences"])
if control["verdict"] != "kept":
    sys.exit(UNSURE)
report, found = rehearse([cut, (each("collector", 1, 3), "pause", 3.5, 7)], 3, 16)
print("With the collectors paused:", report["verdict"], report["absences"])
print(
    sum(row.cause == "feed" and not row.absent for row in found),
    "outcomes of the cut host count as `feed`",
)
sys.exit(report["verdict"] == "broken")
