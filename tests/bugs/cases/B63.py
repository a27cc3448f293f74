"""A host restarts within 0.1 s, and its new process waits 6 s for a hanging disk while it writes
the copy of its label again. It must resume within 2 segments, or the verdict must say otherwise.

With --control, the disk hangs all the same, but the copy is in place.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = on("host-1", Kind.STALL, 3.9, 10.1) + on("host-1", Kind.KILL, 4, 4.1)

cluster = LabCluster(2, FAULTS).start()
run = cluster.air("run", "--segments=13")
if not CONTROL:
    (cluster.data("host-1") / "node-copy.json").unlink(missing_ok=True)
for thread in cluster.strike(FAULTS, run):
    thread.join()
verdict = run.result()
cluster.tell("run", verdict)
last_down = max(row.segment for row in rows("run") if row.absent == "down")
conclude(
    verdict["verdict"] != "kept" or last_down <= 6,
    f"{verdict['verdict']}; started at 4.1 s, down until segment {last_down}; "
    f"slowest_resume {verdict['slowest_resume']}",
)
