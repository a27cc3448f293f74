"""A host's disk is full for a few seconds between runs, while it erases an old run from its spool.
Once there is room again, the cluster must serve runs.

With --control, the disk is never full.
"""

import contextlib
import subprocess
import time

from bugs.harness.case import CONTROL, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster

SHORT = ("--segments=1", "--wait=10")


def trial(cluster):
    disk = cluster.data("host-1")
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "disk", disk], check=True)
    cluster.start().serving()
    need(cluster.run("first", *SHORT).finish().status == 0, "no first run")
    # The host erases the first run only when this collector is back.
    cluster.stop("collector-3")
    need(cluster.run("second", *SHORT).finish().status == 0, "no second run")

    with contextlib.suppress(OSError):
        (disk / "filler").write_bytes(bytes(0 if CONTROL else 20 << 20))
    cluster.start()
    wait_for(lambda: "is full" in cluster.log("host-1"), 6)
    (disk / "filler").unlink()

    time.sleep(5)
    run = cluster.run("third", *SHORT).finish()
    return run.status == 0, f"5 s after the disk was freed, status {run.status}: {run.verdict}"


enter_namespaces()
conclude(*trial(small_cluster(1, FORTY_PHONES)))
