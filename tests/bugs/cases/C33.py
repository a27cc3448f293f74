"""A host is cut off across the end of a run, is restarted meanwhile, and is back only once the next
run has begun. Its machine never rebooted, so a fetch of the first run must leave nothing in doubt.

With --control, it is not restarted. With --towers, the towers are restarted in its place.
"""

import sys

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import TOWERS
from bugs.harness.lab import LabCluster

cluster = LabCluster(2).start()
first = cluster.air("run", "--segments=5", wait_s=8)
address = cluster.lab.nodes["host-1"].node.address
first.at(1.5)
# The lab's own cuts spare the operator.
with cluster.lab._network._filtering([f"ip {end} {address} drop" for end in ("saddr", "daddr")]):
    need(first.result()["unreported"], "the cut hid no report")
    if not CONTROL and "--towers" not in sys.argv:
        with cluster.killed("host-1"):
            pass
    second = cluster.run("second", "--segments=2", "--wait=30")
    log = cluster.home / "nodes/host-2/log"
    need(wait_for(lambda: log.read_text().count("the cluster's run") == 2, 30), "no second run")
    for tower in TOWERS if "--towers" in sys.argv else ():
        with cluster.killed(tower):
            pass
second.result()
verdict = cluster.fetched("run")
cluster.tell("run", verdict)
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
