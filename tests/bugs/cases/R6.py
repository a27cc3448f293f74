"""After one wrong bit in a spool's list of segments, the host spins for ever, and `run` refuses."""

import sys
import time

from bugs.harness.case import BUG, RIGHT, TMP, Unsure, wait_for
from bugs.harness.lab import LabCluster, flip
from bugs.harness.processes import states_of


def is_at_rest(pid):
    """A thread that spins is runnable at every look, however little CPU it gets."""
    awake = sum(time.sleep(0.01) or "R" in states_of(pid) for _ in range(100))
    return awake < 20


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
    rests = wait_for(lambda: is_at_rest(cluster.lab.nodes["host-1"].pids()[0]), 30)
    print(f"the next run was served: {served}; idle host-1 comes to rest after a restart: {rests}")
    return RIGHT if served and rests else BUG


sys.exit(trial())
