"""A host's key must not be able to delete committed plans."""

import time

from bugs.harness.case import conclude, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, STORES, Cluster
from bugs.harness.keys import granted_to

cluster = Cluster(2, FOUR_PHONES).start()
cluster.run("first").result()
wait_for(lambda: all(len(cluster.ledger(name)) == 6 for name in STORES), 60)
before = [len(cluster.ledger(name)) for name in STORES]
need(before == [6, 6, 6], f"the ledgers hold {before} plans before the test")
granted = granted_to(cluster, "host-1")
time.sleep(6)
after = [len(cluster.ledger(name)) for name in STORES]
(listed,) = (run["plans"] for run in cluster.runs().values())
conclude(
    not granted and after == before and listed == 6,
    f"host-1's keys got {granted}; the ledgers then hold {after} plans, and --list says {listed}",
)
