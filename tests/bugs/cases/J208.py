"""A host dies, and its run is replaced long before its end. Once the host is back, it must have no
rows for the segments that never aired.
"""

from bugs.harness.case import TMP, conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, STORES, small_cluster
from bugs.harness.commands import rows
from bugs.harness.shim import shim

stall = TMP / "stall"
cluster = small_cluster(2, FORTY_PHONES, supervised=False)
cluster.start(*STORES, prefix=shim(STALL_FLAG=stall)).start()
first = cluster.run("first", "--segments=200", "--wait=15").on_air()
first.at(2)
first.kill()
# No run is replaced for a host that is known to be dead. So it dies while the store takes the next.
stall.touch()
second = cluster.run("second", "--segments=1", "--wait=30", "--force")
need(wait_for(lambda: "Taking the air" in second.said, 30), "the second run did not get so far")
cluster.kill("host-1")
stall.unlink()
need(wait_for(lambda: cluster.log("host-2").count("the cluster's run") == 2, 30), "no second run")
cluster.start("host-1")
second.result()
fetch = cluster.fetch("first", "--wait=3")
need(fetch.status in (0, 1), f"no verdict: {fetch.said[-400:]}")
unaired = sum(row.segment >= 100 for row in rows("first"))
conclude(not unaired, f"{fetch.verdict}: {unaired} rows for segments that never aired")
