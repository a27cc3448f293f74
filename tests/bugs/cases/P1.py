"""Two hosts restart during a failure of their feed, which breaks the promise. A second restart must
not mend it.
"""

import sys

from bugs.harness.case import UNSURE
from bugs.harness.schedule import each, rehearse

two = each("host", 1, 2)
faults = [(two, "cut", 2, 12, "tower", "host"), (two, "kill", 2.5, 2.6)]
control, _ = rehearse(faults, 4, 18)
print("With one restart:", control["verdict"], control["causes"])
if control["verdict"] == "kept":
    sys.exit(UNSURE)
report, found = rehearse([*faults, (two, "kill", 11.7, 11.8)], 4, 18)
print("With two:", report["verdict"], report["causes"])
excused = sum(row.absent == "down" and 5 <= row.segment <= 8 for row in found)
print(f"{excused} outcomes are down in segments 5 to 8, through which their hosts ran")
sys.exit(report["verdict"] == "kept" or excused > 0)
