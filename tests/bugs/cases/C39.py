"""A host is ready, and stands still from just before the start is fixed until the next run has
begun. It never dies and loses nothing, so a fetch of the first run must leave nothing unreported.

With --control, it wakes before the next run begins.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import summary

enter_namespaces()
cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=lambda name: "127.139.0.1")
cluster.start(*(name for name in cluster.names if name != "collector-3")).serving()
first = cluster.run("first", "--segments=3", "--wait=5")
need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
# All but the spare collector are ready by then, and `run` waits 5 s for that one.
time.sleep(3)
cluster.signal(signal.SIGSTOP, "host-1")
if not first.goes_on_air():
    conclude(first.wait() == 4, "run refused to start without the host")
cluster.start("collector-3")
need(first.result()["unreported"], "the pause hid no report")
if CONTROL:
    cluster.signal(signal.SIGCONT, "host-1")
    need(wait_for(lambda: "the run time is" in cluster.log("host-1"), 30), "it learnt no time")
    time.sleep(2)
second = cluster.run("second", "--segments=1", "--wait=30")
need(wait_for(lambda: cluster.log("host-2").count("the cluster's run") == 2, 30), "no second run")
cluster.signal(signal.SIGCONT, "host-1")
second.result()
verdict = cluster.fetch("first", "--wait=3").json
print(*verdict["reasons"])
conclude(not verdict["unreported"], summary(verdict))
