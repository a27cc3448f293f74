"""A failed feed is `kept` once the hosts' disks hang and their power fails for 0.6 s."""

import sys

from bugs.harness.case import BUG, RIGHT, Unsure
from bugs.harness.cluster import COLLECTORS
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

HOSTS = ("host-1", "host-4")
FEED_FAILS = on(HOSTS, Kind.CUT, 3.3, 12.3, "tower", "host") + on(COLLECTORS, Kind.KILL, 0.5, 13)
MORE = on(HOSTS, Kind.STALL, 2.3, 11.7) + on(HOSTS, Kind.POWER, 11.6, 12.2)


def trial():
    cluster = LabCluster(4, MORE).start()
    control = cluster.rehearse("feed-fails", FEED_FAILS, "--segments=16")
    cluster.tell("feed-fails", control)
    verdict = cluster.rehearse("and-disks-and-power", FEED_FAILS + MORE, "--segments=16")
    cluster.tell("and-disks-and-power", verdict)
    print(f"without the disks and the power: {control['verdict']}; with them: {verdict['verdict']}")
    if control["verdict"] == "kept":
        raise Unsure("the feed's failure alone did not break the promise")
    return BUG if verdict["verdict"] == "kept" else RIGHT


sys.exit(trial())
