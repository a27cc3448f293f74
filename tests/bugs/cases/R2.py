"""Two restarts of 0.1 s turn a failed feed of any length into `down`. No disk or collector fails.
"""

import sys

from bugs.harness.case import BUG, RIGHT, Unsure
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

HOSTS = ("host-1", "host-4")
FEED_FAILS = on(HOSTS, Kind.CUT, 2.3, 14.3, "tower", "host")
RESTARTS = on(HOSTS, Kind.KILL, 2.5, 2.6) + on(HOSTS, Kind.KILL, 14.1, 14.2)


def trial():
    cluster = LabCluster(4).start()
    control = cluster.rehearse("feed-fails", FEED_FAILS, "--segments=18")
    cluster.tell("feed-fails", control)
    verdict = cluster.rehearse("and-two-restarts", FEED_FAILS + RESTARTS, "--segments=18")
    cluster.tell("and-two-restarts", verdict)
    print(f"without the restarts: {control['verdict']}; with them: {verdict['verdict']}")
    if control["verdict"] == "kept":
        raise Unsure("the feed's failure alone did not break the promise")
    return BUG if verdict["verdict"] == "kept" else RIGHT


sys.exit(trial())
