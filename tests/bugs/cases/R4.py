"""A restart of 0.1 s, after the feed is back, excuses the earlier segments that the feed lost."""

import sys

from bugs.harness.case import BUG, RIGHT, Unsure
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

HOSTS = ("host-1", "host-4")
FEED_FAILS = on(HOSTS, Kind.CUT, 2.3, 7.0, "tower", "host")
RESTART = on(HOSTS, Kind.KILL, 8.9, 9.0)
OPTIONS = ["--segments=14", "--set=deadline_ms=4000", "--set=spread_ms=0"]


def trial():
    cluster = LabCluster(4).start()
    control = cluster.rehearse("feed-fails", FEED_FAILS, *OPTIONS)
    cluster.tell("feed-fails", control)
    verdict = cluster.rehearse("and-a-later-restart", FEED_FAILS + RESTART, *OPTIONS)
    cluster.tell("and-a-later-restart", verdict)
    print(f"without the restart: {control['verdict']}; with it: {verdict['verdict']}")
    if control["verdict"] == "kept":
        raise Unsure("the feed's failure alone did not break the promise")
    return BUG if verdict["verdict"] == "kept" else RIGHT


sys.exit(trial())
