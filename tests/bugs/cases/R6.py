"""After one wrong bit in a spool's list of segments, the host spins for ever, and `run` refuses."""

import sys
import time

from bugs.harness.case import BUG, RIGHT, TMP, Unsure
from bugs.harness.lab import LabCluster, flip
from bugs.harness.processes import cpu_seconds


def cpu_share(pid):
    before = cpu_seconds(pid)
    time.sleep(1)
    return cpu_seconds(pid) - before


def attempt(cluster, name):
    try:
        verdict = cluster.rehearse(name, [], "--segments=3", wait_s=8)
    except Unsure as refusal:
        print(f"{name}: {str(refusal).splitlines()[-1].replace(str(TMP), '')}")
        return False
    print(f"{name}: {verdict['verdict']}. {' '.join(verdict['reasons'])}")
    return verdict["unreported"] == 0


def trial():
    cluster = LabCluster(2).start()
    cluster.rehearse("first", [], "--segments=3")
    with cluster.killed("host-1"):
        # Every stretch moves up by one, so the last ends just past the greatest number.
        flip(cluster.data("host-1") / "spool.db", "SELECT segments FROM writers", 2, 0x01)
    time.sleep(5)
    served = attempt(cluster, "next-run")
    with cluster.killed("host-1"):
        pass
    time.sleep(5)
    load = cpu_share(cluster.lab.nodes["host-1"].pids()[0])
    print(
        f"the next run was served: {served}; idle host-1 uses {load:.0%} of a core, also after a"
        " restart"
    )
    return RIGHT if served and load < 0.2 else BUG


sys.exit(trial())
