"""The hosts freeze with their clocks near the end, and no tower answers them before the run is
over. A segment that began and passed its deadline within the freeze cannot be on time.

To freeze the hosts with their clocks is the same as to put everybody else's clock forward at once.
With --control, the towers answer.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

TOWERS = ("tower-1", "tower-2")
FREEZE = 1.15
scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
clock = OwnClock()
cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
run = Run("run", scenario, *options, prefix=clock.prefix)
run.on_air()
run.at(3.7)
if not CONTROL:
    cluster.signal(signal.SIGSTOP, *TOWERS)
begin = time.monotonic() - run.zero
clock.put_forward(FREEZE)
run.at(7)
cluster.signal(signal.SIGCONT, *TOWERS)
inside = [n for n in range(25) if begin + 0.05 < n * 0.2 and n * 0.2 + 0.3 < begin + FREEZE]
verdict, counts = run.result(), run.counts()
late = sum(counts[segment, "none"] for segment in inside)
conclude(
    not late, f"{verdict['verdict']}: {late} outcomes of segments {inside} have every layer on time"
)
