"""A receiver crashes, which costs its phones a segment. After that segment's deadline, the hosts
freeze with their clocks for 0.4 s. That must not turn `broken` into `kept`.

To freeze the hosts with their clocks is the same as to put everybody else's clock forward at once.
With --control, nothing freezes.
"""

import os
import resource
import signal

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import bare_cluster
from bugs.harness.processes import children
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
clock = OwnClock()
cluster = bare_cluster(2, prefix=lambda name: () if "host" in name else clock.prefix)
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
run = Run("run", "segments = 7\nspread_ms = 0\n" + STAND, *options, prefix=clock.prefix).on_air()
run.at(3.3)
os.kill(children(cluster.nodes["host-1"].pid)[0], signal.SIGABRT)
run.at(4.4)
clock.put_forward(0 if CONTROL else 0.4)
verdict = run.result()
conclude(
    verdict["verdict"] != "kept",
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
