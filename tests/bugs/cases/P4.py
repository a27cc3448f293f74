"""A host restarts, hears a collector, and is cut off from everybody before it has learnt the time.
"""

import sys

from bugs.harness.schedule import rehearse

host = ["host-2"]
restart, cut = (host, "kill", 3.0, 3.1), (host, "cut", 3.7, 11)
# It only holds the host in that state for long enough. The lead covers a cut this short.
slow_feed = (host, "cut", 3.0, 3.8, "tower", "host")
report, found = rehearse([restart, slow_feed, cut], 3, 18)
print("The verdict:", report["verdict"], report["absences"])
blamed = sum(
    not row.absent and row.cause in ("feed", "missed", "in_doubt")
    for row in found
    if row.phone % 3 == 1
)
print(f"{blamed} outcomes of the host that was cut off count as present misses")
sys.exit(blamed > 240)
