"""One restart of 0.1 s makes a running host `down` for as long as it then hears nobody."""

import sys

from bugs.harness.case import BUG, RIGHT, Unsure
from bugs.harness.cluster import COLLECTORS
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

HOSTS = ("host-1", "host-4")
FEED_FAILS = on(HOSTS, Kind.CUT, 2.3, 12.3, "tower", "host") + on(COLLECTORS, Kind.KILL, 0.5, 13)
RESTART = on(HOSTS, Kind.KILL, 2.5, 2.6)


def trial():
    cluster = LabCluster(4).start()
    control = cluster.rehearse("feed-fails", FEED_FAILS, "--segments=16")
    cluster.tell("feed-fails", control)
    verdict = cluster.rehearse("and-one-restart", FEED_FAILS + RESTART, "--segments=16")
    cluster.tell("and-one-restart", verdict)
    print(f"without the restart: {control['verdict']}; with it: {verdict['verdict']}")
    if control["verdict"] == "kept":
        raise Unsure("the feed's failure alone did not break the promise")
    return BUG if verdict["verdict"] == "kept" else RIGHT


sys.exit(trial())
