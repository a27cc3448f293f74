"""A host is cut off for less time than the lead absorbs, and is short of CPU as the cut heals.
Whatever that costs it must count against the promise.
"""

from bugs.harness.case import conclude, need
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = [
    fault
    for start in (0.6, 3.4, 6.2, 9.0, 11.8)
    for fault in on("host-1", Kind.CUT, start, start + 1.18)
    + on("host-1", Kind.STARVE, start + 1.12, start + 2.25)
]

cluster = LabCluster(2).start()
verdict = cluster.rehearse("run", FAULTS, "--segments=15", "--set=spread_ms=0")
cluster.tell("run", verdict)
need(not verdict["unreported"], "outcomes are unreported")
conclude("cut_off" not in verdict["absences"], f"absent: {verdict['absences']}")
