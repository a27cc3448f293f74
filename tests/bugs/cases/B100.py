"""All members restart with the plans of a day in their ledgers, and commit again. While the older
plans are still filled in, one member crashes again and again. The other two are sound, so nothing
may go off air.

With --control, the ledgers are short, so the rebuild is over.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FOUR_PHONES, STORES, small_cluster
from bugs.harness.ledgers import plant_sealed, sealed, value_of

PLANS = 100 if CONTROL else 86_400

cluster = small_cluster(1, FOUR_PHONES).start().serving()
run = cluster.run("run", "--segments=32", "--wait=3").on_air()
plan = value_of(cluster, STORES[0], cluster.ledger(STORES[0])[0])
day = sealed({f"plans/{1:016x}/{segment:010}": plan for segment in range(PLANS)})
outage = time.monotonic() - run.zero
need(outage < 8, "too little of the run is left")
cluster.kill(*STORES)
for member in STORES:
    plant_sealed(cluster, member, day)
cluster.start(*STORES).serving()
back = time.monotonic() - run.zero - outage
need(back < 8, "the first outage was too long")
for crash in range(2):
    run.at(outage + 9 + crash)
    cluster.kill("store-2")
    if crash == 0:
        cluster.start("store-2")
lost = run.result()["causes"].get("off_air", 0)
conclude(lost == 0, f"{lost} outcomes were off air; the first outage took {back:.1f} s")
