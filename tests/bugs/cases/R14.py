"""Under `node --once`, started again with the same command, a host's own aborts count as `down`."""

import os
import resource
import signal
import sys

from bugs.harness.case import BUG, RIGHT
from bugs.harness.lab import LabCluster


def aborted_twice(cluster, name):
    operator = cluster.air(name, "--segments=12")
    for at in (3, 7):
        operator.at(at)
        os.kill(cluster.lab.nodes["host-1"].pids()[0], signal.SIGABRT)
    verdict = operator.result()
    cluster.tell(name, verdict)
    return verdict["verdict"]


def trial():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = LabCluster(2).start()
    verdicts = [aborted_twice(cluster, name) for name in ("first", "second")]
    print(f"two aborts in each of two runs: {verdicts}")
    return BUG if "kept" in verdicts else RIGHT


sys.exit(trial())
