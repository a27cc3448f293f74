"""A host's feed fails and costs it two segments. It is then killed for 0.1 s, before it has sealed
them. That must not turn `broken` into `kept`.

With --control, it is not killed.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FEED_FAILS = on("host-1", Kind.CUT, 5.1, 9.2, "tower", "host")
RESTART = [] if CONTROL else on("host-1", Kind.KILL, 8.9, 9)

cluster = LabCluster(2).start()
verdict = cluster.rehearse("run", FEED_FAILS + RESTART, "--segments=14", "--set=spread_ms=0")
cluster.tell("run", verdict)
conclude(
    verdict["verdict"] != "kept",
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
