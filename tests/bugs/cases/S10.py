"""A host's keys must not be able to change the store."""

import time

from bugs.harness.case import conclude, need, wait_for
from bugs.harness.cluster import STORES, TWO_GROUPS, small_cluster
from bugs.harness.keys import granted_to


def trial(cluster):
    cluster.start()
    cluster.serving()
    cluster.run("run").on_air().kill()
    need(
        wait_for(lambda: all(len(cluster.ledger(n)) == 4 for n in STORES), 20), "plans are missing"
    )
    granted = granted_to(cluster, "host-1")
    time.sleep(6)
    left = [len(cluster.ledger(name)) for name in STORES]
    return (
        min(left) == 4 and not granted,
        f"host-1's keys got {granted}, and the ledgers hold {left} of 4 plans",
    )


conclude(*trial(small_cluster(1, TWO_GROUPS)))
