"""A receiver crashes in a segment's turn, which costs its phones that segment. Its host is killed
just after the turn, before it has sealed the batch. That must not turn `broken` into `kept`.

With --overload, the receiver is starved instead. With --control, the host is not killed.
"""

import os
import resource
import signal
import sys

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

OVERLOAD = "--overload" in sys.argv
RESTART = [] if CONTROL else on("host-1", Kind.KILL, 6.2, 6.3)

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
cluster = LabCluster(2).start()
crowd = ["--phones=12000"] if OVERLOAD else []
run = cluster.air("run", "--segments=6", "--set=segment_ms=2000", "--set=deadline_ms=2000", *crowd)
cluster.strike(RESTART, run)
if OVERLOAD:
    cluster.strike(on("host-1/*", Kind.STARVE, 2.9, 6.1), run)
else:
    run.at(4.5)
    os.kill(cluster.lab.nodes["host-1"].pids("0")[0], signal.SIGABRT)
verdict = run.result()
cluster.tell("run", verdict)
conclude(
    verdict["verdict"] != "kept",
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
