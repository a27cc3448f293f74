"""A failed feed breaks the promise. A restart of 0.1 s on a full or hanging disk must not mend it.
"""

import sys

from bugs.harness.case import BUG, RIGHT, Unsure
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

HOSTS = ("host-1", "host-4")
FAULTS = on(HOSTS, Kind.CUT, 2.3, 12.3, "tower", "host") + on(HOSTS, Kind.KILL, 2.5, 2.6)
DISKS = {"full": on(HOSTS, Kind.FULL, 2.4, 12.3), "hanging": on(HOSTS, Kind.STALL, 2.4, 12.3)}


def trial():
    cluster = LabCluster(4, DISKS["full"] + DISKS["hanging"]).start()
    words = {}
    for name, disks in {"sound": [], **DISKS}.items():
        verdict = cluster.rehearse(name, FAULTS + disks, "--segments=16")
        cluster.tell(name, verdict)
        words[name] = verdict["verdict"]
    if words["sound"] != "broken":
        raise Unsure("the feed's failure did not break the promise on sound disks")
    return BUG if "kept" in words.values() else RIGHT


sys.exit(trial())
