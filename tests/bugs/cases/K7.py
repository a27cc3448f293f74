"""Two ledgers disagree about a segment, and the third is wiped. The segment must have a plan."""

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import STORES
from bugs.harness.ledgers import plant, stopped_after_a_run, value_of

cluster = stopped_after_a_run()
key, other = cluster.ledger(STORES[0])[:2]
confirmed, rival = (value_of(cluster, STORES[0], name) for name in (key, other))
plant(cluster, STORES[1], {key: confirmed if CONTROL else rival})
cluster.wipe(STORES[2])
cluster.start(*STORES).serving()
need(wait_for(lambda: other in cluster.ledger(STORES[2]), 20), "the wiped member has no plans")
cluster.stop()
held = value_of(cluster, STORES[2], key)
conclude(
    held == confirmed, f"the confirmed plan has {len(confirmed)} bytes. The store has {held!r:.40}"
)
