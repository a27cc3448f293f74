"""A failed feed breaks the promise. A later crash of 0.1 s on the starved hosts must not mend it.
"""

import sys

from bugs.harness.case import UNSURE
from bugs.harness.schedule import each, rehearse

two = each("host", 1, 2)
feed_fails = (two, "cut", 2, 8, "tower", "host")
settings = ["deadline_ms=6000", "spread_ms=0"]
control, _ = rehearse([feed_fails], 4, 20, settings)
print("Without the crash:", control["verdict"], control["causes"])
if control["verdict"] != "broken":
    sys.exit(UNSURE)
report, found = rehearse([feed_fails, (two, "kill", 9.9, 10)], 4, 20, settings)
# The blocks of segments 0 to 7 ended by 8 s, and their turns by 9 s.
excused = sum(row.absent == "down" and row.segment <= 7 for row in found)
print("With the crash:", report["verdict"], report["causes"])
print(f"{excused} outcomes are down in segments that ended before the crash")
sys.exit(report["verdict"] == "kept")
