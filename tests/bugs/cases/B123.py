"""One machine holds the hosts and the operator, and freezes with its clock just before the last
segments. The towers are elsewhere and keep the time, but their answers are 0.5 s late. A segment
that began and passed its deadline within the freeze cannot be on time.

To freeze that machine is the same as to put the towers' clocks forward at once. With --control, the
operator is on the towers' machine.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import TOWERS, bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

FREEZE = 3
scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
clock = OwnClock()
cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
run = Run("run", scenario, *options, prefix=clock.prefix if CONTROL else ()).on_air()
run.at(4.7)
cluster.signal(signal.SIGSTOP, *TOWERS)
clock.put_forward(FREEZE)
time.sleep(0.5)
cluster.signal(signal.SIGCONT, *TOWERS)
verdict, counts = run.result(), run.counts()
late = counts[24, "none"]
conclude(not late, f"{verdict['verdict']}: {late} outcomes of segment 24 have every layer on time")
