"""With a collector gone, a long run that hosts still owe must lock out no run once fetched."""

from bugs.harness.case import conclude, need
from bugs.harness.cluster import FOUR_PHONES, small_cluster

cluster = small_cluster(1, FOUR_PHONES).start().serving()
# The large plan_ahead only saves waiting for 5,000 segments.
cluster.run("long", "--segments=5010", "--set=plan_ahead=5010", "--best-effort").on_air(100).kill()
cluster.fetch("long", "--wait=1")
cluster.run("second", "--segments=1").result()
cluster.kill("collector-3")
fetch = cluster.fetch("long", "--wait=1")
need("verdict" in fetch.json, fetch.said)
third = cluster.run("third", "--segments=1")
conclude(third.goes_on_air(), fetch.said + third.said)
