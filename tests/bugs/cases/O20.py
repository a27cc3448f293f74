"""A supervisor must restart its node although its own parent had SIGCHLD blocked.

With --control, no signal is blocked.
"""

import os
import signal
import time

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.processes import family


def trial(cluster):
    blocked = set() if CONTROL else {signal.SIGCHLD}
    cluster.start(
        "collector-1", preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, blocked)
    )
    need(wait_for(lambda: "started" in cluster.log("collector-1"), 10), "the node did not start")
    time.sleep(1)
    os.kill(family(cluster.nodes["collector-1"].pid)[1], signal.SIGKILL)
    back = wait_for(lambda: cluster.log("collector-1").count("started") == 2, 8)
    return back, (
        "the node is back"
        if back
        else (
            "not back after 8 s, and the supervisor's status is"
            f" {cluster.nodes['collector-1'].poll()}"
        )
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
