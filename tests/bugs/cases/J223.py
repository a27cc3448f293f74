"""Two ledgers disagree about a segment that was aired, and the third is wiped. The hosts' reports
say which plan they heard, so a fetch must get that one, and the run's verdict.

With --control, the ledgers agree.
"""

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, STORES, small_cluster
from bugs.harness.ledgers import plant, value_of

cluster = small_cluster(1, FOUR_PHONES).start().serving()
first = cluster.run("run", "--segments=2").result()["verdict"]
need(first != "incomplete", "the run itself is incomplete")
need(wait_for(lambda: all(len(cluster.ledger(n)) == 2 for n in STORES), 20), "too few plans")
cluster.stop(*STORES)
key, other = cluster.ledger(STORES[0])
plant(cluster, STORES[1], {key: value_of(cluster, STORES[0], key if CONTROL else other)})
cluster.wipe(STORES[2])
again = cluster.start().serving().fetch("again")
conclude(again.verdict == first, f"{first} at first, and {again.verdict} from a fetch")
