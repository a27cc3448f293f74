"""A supervisor must restart its node although nobody reads its log any more.

That is so once the `ssh` without a terminal, or the `tee`, that it was started with has ended. With
--control, the reader stays.
"""

import os
import signal
import subprocess
import time

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.processes import family


def trial(cluster):
    reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    try:
        cluster.start("host-1", stdout=reader.stdin, stderr=reader.stdin).start().serving()
        need(wait_for(lambda: cluster.metric("host-1", "") is not None, 10), "host-1 did not start")
        if not CONTROL:
            reader.kill()
        run = cluster.run("match", "--segments=8", "--wait=8").on_air()
        time.sleep(2)
        supervisor = cluster.nodes["host-1"]
        need(supervisor.poll() is None, "the supervisor had ended before the fault")
        os.kill(family(supervisor.pid)[1], signal.SIGKILL)
        need(run.finish().status in (0, 1), run.said)
    finally:
        reader.kill()
        reader.wait()
    status, lost = supervisor.poll(), run.json["unreported"]
    fate = "runs" if status is None else f"ended with {status}"
    return (
        status is None and lost == 0,
        f"the supervisor {fate}; {run.verdict}, with {lost} of 320 outcomes unreported",
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
