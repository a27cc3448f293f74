"""All members return with the plans of a day-long run. The store must be back within 15 s."""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import STORES
from bugs.harness.ledgers import plant, stopped_after_a_run, value_of

PLANS = 100 if CONTROL else 86_400

cluster = stopped_after_a_run()
first = cluster.ledger(STORES[0])[0]
plan, run = value_of(cluster, STORES[0], first), first.rpartition("/")[0]
for member in STORES:
    plant(cluster, member, {f"{run}/{segment:010}": plan for segment in range(4, PLANS)})
began = time.monotonic()
is_back = cluster.start(*STORES).serves(limit_s=15)
need(len(cluster.ledger(STORES[0])) == PLANS, "the planted plans are gone")
state = "back" if is_back else "not back"
conclude(
    is_back, f"with {PLANS} plans, the store is {state} after {time.monotonic() - began:.0f} s"
)
