"""The hosts freeze with their clocks while the operator is gone and the towers stand still. They
report what they decode, and are killed before anybody tells them the time. A segment that began and
passed its deadline within the freeze cannot be on time.

Those before the freeze were on time, and with --control, where nothing freezes, all were. Only the
hosts' successors can confirm that.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import TOWERS, bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

HOSTS = ("host-1", "host-2")
FREEZE = 1.15
scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
clock = OwnClock()
cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
options = ["--cluster", cluster.path, "--receivers-per-host", 1]
run = Run("run", scenario, *options, prefix=clock.prefix).on_air()
run.at(3.7)
run.kill()
cluster.signal(signal.SIGSTOP, *TOWERS)
begin = time.monotonic() - run.zero
clock.put_forward(0 if CONTROL else FREEZE)
run.at(6.5)
cluster.kill(*HOSTS)
cluster.signal(signal.SIGCONT, *TOWERS)
cluster.start(*HOSTS)
fetch = cluster.fetch(run.out, "--wait", 10)
need(fetch.status in (0, 1), f"no verdict: {fetch.said[-400:]}")
inside = [n for n in range(25) if begin + 0.05 < n * 0.2 and n * 0.2 + 0.3 < begin + FREEZE]
counts = run.counts()
on_time = sum(counts[segment, "none"] for segment in inside)
conclude(
    bool(on_time) == CONTROL,
    f"{fetch.verdict}: {on_time} outcomes of segments {inside} have every layer on time",
)
