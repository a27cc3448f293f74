"""A host is cut off for 1.3 s, and then stands still for 4 s. It was away all that time, so it
misses nothing.
"""

import collections
import sys

from bugs.harness.case import CROWD, need
from bugs.harness.commands import faults, rows
from bugs.harness.runs import Run

struck = faults((3.1, "cut", "host-2", 1.3), (4.35, "pause", "host-2", 4))
run = Run("run", CROWD, "--segments=14", "--hosts=2", struck)
report = run.result()
blamed = collections.Counter(
    row.phone % 2 + 1 for row in rows(run.out) if not row.absent and row.cause in ("feed", "missed")
)
need(not blamed[1], f"too little CPU: {report['causes']}")
print("The verdict:", report["verdict"], report["absences"])
print(blamed[2], "outcomes of the host that was away count as present misses")
sys.exit(report["verdict"] != "kept")
