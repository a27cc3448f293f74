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
    told = aborted_twice(cluster, "with-after-failure")
    # As a service manager does: the same command every time.
    node = cluster.lab.nodes["host-1"]
    start = node._start
    node._start = lambda *_: start([])
    plain = aborted_twice(cluster, "same-command")
    print(f"two aborts, with --after-failure: {told}; with the same command: {plain}")
    return BUG if plain == "kept" else RIGHT


sys.exit(trial())
