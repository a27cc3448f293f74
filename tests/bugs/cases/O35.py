"""A bad sector makes a host's node.json unreadable. Its copy is sound, so the host must start.

With --control, the sector is good.
"""

from bugs.harness.case import conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.sectors import bad_sector


def trial(cluster):
    cluster.start().serving()
    need(wait_for(lambda: "started" in cluster.log("host-1"), 10), "the host did not start")
    cluster.stop("host-1")
    cluster.start("host-1", prefix=bad_sector(cluster.data("host-1") / "node.json"))
    run = cluster.run("run", "--segments=1", "--wait=10").finish()
    status = cluster.nodes["host-1"].poll()
    return run.status == 0, f"the supervisor's status: {status}; the run: {run.verdict}"


conclude(*trial(small_cluster(1, FORTY_PHONES)))
