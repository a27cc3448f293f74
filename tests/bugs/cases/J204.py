"""The hosts freeze with their clocks for 45 ms, and hear nothing of the time for a while. A segment
has 30 ms from its start to its deadline, so none that they play meanwhile can be on time.

To freeze the hosts with their clocks is the same as to put everybody else's clock forward at once.
"""

import signal
import time

from bugs.harness.case import conclude
from bugs.harness.cluster import TOWERS, bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

scenario = "segments = 250\nsegment_ms = 20\ndeadline_ms = 10\nspread_ms = 0\nplan_ahead = 250\n"
clock = OwnClock()
cluster = bare_cluster(1, prefix=lambda name: () if "host" in name else clock.prefix)
options = ["--cluster", cluster.path, "--receivers-per-host=1", "--phones=4", "--force"]
run = Run("run", scenario + STAND, *options, prefix=clock.prefix).on_air()
run.at(1)
run.process.send_signal(signal.SIGSTOP)
cluster.signal(signal.SIGSTOP, *TOWERS)
time.sleep(0.2)
clock.put_forward(0.045)
begin = time.monotonic() - run.zero
time.sleep(1.1)
end = time.monotonic() - run.zero
cluster.signal(signal.SIGCONT, *TOWERS)
run.process.send_signal(signal.SIGCONT)
inside = [n for n in range(250) if begin + 0.6 < n * 0.02 < end - 0.1]
verdict, counts = run.result(), run.counts()
late = sum(counts[segment, "none"] for segment in inside)
conclude(
    not late, f"{verdict['verdict']}: {late} outcomes of {len(inside)} late segments are on time"
)
