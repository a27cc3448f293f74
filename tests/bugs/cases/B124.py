"""One machine holds the hosts and the operator, and freezes with its clock for 1.15 s in mid-run.
Both towers are elsewhere, keep the time and answer. The hosts must learn of the freeze: a segment
that lay within it cannot be on time, and those well after it cannot be in doubt.

To freeze that machine is the same as to put the towers' clocks forward at once. With --control, the
operator is on the towers' machine.
"""

import time

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

FREEZE = 1.15
scenario = "segments = 50\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
clock = OwnClock()
cluster = bare_cluster(12, prefix=lambda name: clock.prefix if "tower" in name else ())
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15, "--phones", 48]
run = Run("run", scenario, *options, prefix=clock.prefix if CONTROL else ()).on_air()
run.at(3)
begin = time.monotonic() - run.zero
clock.put_forward(FREEZE)
inside = [n for n in range(50) if begin + 0.05 < n * 0.2 and n * 0.2 + 0.3 < begin + FREEZE]
verdict, counts = run.result(), run.counts()
late = sum(counts[segment, "none"] for segment in inside)
doubts = sum(counts[segment, "in_doubt"] for segment in range(35, 50))
conclude(
    not late and not doubts,
    f"{verdict['verdict']}: {late} outcomes of segments {inside} are on time, "
    f"and {doubts} of the last 15 segments in doubt",
)
