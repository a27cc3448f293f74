"""`run` says `broken` and calls the run collected while the towers' records are still on their
way.
"""

import sys
import time

from bugs.harness.case import BUG, RIGHT
from bugs.harness.cluster import TOWERS
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = on(("host-1", "host-2"), Kind.KILL, 3.5, 6.5) + on(TOWERS, Kind.CUT, 0.5, 21, "collector")


def trial():
    cluster = LabCluster(2).start()
    operator = cluster.air("run", "--segments=10", wait_s=40)
    threads = cluster.strike(FAULTS, operator)
    first = operator.result()
    print(
        f"`run --wait 40` ended at {time.monotonic() - operator.zero:.0f} s of run time; the cut"
        " heals at 21 s"
    )
    cluster.tell("run", first)
    for thread in threads:
        thread.join()
    time.sleep(6)
    later = cluster.fetched("fresh")
    cluster.tell("fresh", later)
    print(
        f"the operator's verdict: {first['verdict']}; the same run fetched later:"
        f" {later['verdict']}"
    )
    return BUG if {first["verdict"], later["verdict"]} == {"broken", "kept"} else RIGHT


sys.exit(trial())
