"""All members restart while a run is on air, with the plans of a day in their ledgers. The run must
stay on air through the rebuild.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import FORTY_PHONES, STORES, small_cluster
from bugs.harness.ledgers import plant, value_of

PLANS = 100 if CONTROL else 86_400

cluster = small_cluster(1, FORTY_PHONES).start().serving()
run = cluster.run("run", "--segments=28", "--set=plan_ahead=24", "--wait=5").on_air()
cluster.kill(*STORES)
plan = value_of(cluster, STORES[0], cluster.ledger(STORES[0])[0])
for member in STORES:
    plant(cluster, member, {f"plans/{1:016x}/{segment:010}": plan for segment in range(PLANS)})
cluster.start(*STORES)
lost = run.result()["causes"].get("off_air", 0)
conclude(lost == 0, f"{lost} outcomes were off air")
