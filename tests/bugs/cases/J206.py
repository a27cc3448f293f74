"""Two hosts are cut off together, while the only other one is paused. Nothing tells that from a
failure of the back end's link, so the two have no sure miss.

With --control, the third host runs, and the two are `cut_off`.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

RACK = on(("host-1", "host-2"), Kind.CUT, 2.3, 7.3, "tower", "store", "collector", "host-3")
PAUSE = [] if CONTROL else on("host-3", Kind.PAUSE, 1.8, 8.8)

cluster = LabCluster(3).start()
verdict = cluster.rehearse("run", RACK + PAUSE, "--segments=10", "--set=spread_ms=0")
cluster.tell("run", verdict)
conclude(
    verdict["verdict"] != "broken",
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
