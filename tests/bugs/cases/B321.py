"""After a calm run two collectors come back on empty disks, and the third stays down. Hosts and
towers still have every report, so a fetch must end when they are in, well before its `--wait`.

With --control, the two keep their disks.
"""

import time

from bugs.harness.case import CONTROL, DATA, conclude, enter_namespaces, need
from bugs.harness.cluster import COLLECTORS, small_cluster

enter_namespaces()
cluster = small_cluster(2, DATA / "one-group.toml").start().serving()
run = cluster.run("run", "--segments=4", "--wait=10").on_air()
need(run.result()["verdict"] == "kept", f"the run itself was {run.verdict}")
time.sleep(1)
cluster.kill(*COLLECTORS)
if not CONTROL:
    cluster.wipe(*COLLECTORS[:2])
cluster.start(*COLLECTORS[:2])
time.sleep(5)
began = time.monotonic()
fetch = cluster.fetch("fetched", "--wait=25")
took = time.monotonic() - began
conclude(fetch.verdict == "kept" and took < 15, f"{fetch.verdict} after {took:.0f} s of 25")
