"""A failed feed and dead collectors break the promise. A restart of 0.1 s must not mend it."""

import sys

from bugs.harness.schedule import each, rehearse

two = each("host", 1, 2)
faults = [(two, "cut", 2, 12, "tower", "host"), (each("collector", 1, 3), "kill", 1, 13)]
control, _ = rehearse(faults, 4, 18)
print("Without the restart:", control["verdict"], control["causes"])
report, found = rehearse([*faults, (two, "kill", 2.5, 2.6)], 4, 18)
print("With it:", report["verdict"], report["causes"])
excused = sum(row.absent == "down" and 5 <= row.segment <= 10 for row in found)
print(f"{excused} outcomes are down in segments 5 to 10, through which their hosts ran")
sys.exit(excused > 0 or (report["verdict"] == "kept" and control["verdict"] != "kept"))
