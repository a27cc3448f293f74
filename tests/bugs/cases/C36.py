"""While `run` waits for its last host, both towers pause for 3 s. Once on air, the first host is
killed before it has sealed a batch, and comes back on its own disk. Its gap must be `down`.

With --control, the towers do not pause.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, TOWERS, small_cluster
from bugs.harness.commands import summary

enter_namespaces()
cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=lambda name: "127.136.0.1")
cluster.start(*(name for name in cluster.names if name != "host-2")).serving()
run = cluster.run("run", "--segments=9", "--set=deadline_ms=1000", "--wait=15")
need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
if not CONTROL:
    cluster.signal(signal.SIGSTOP, *TOWERS)
    time.sleep(3)
    cluster.signal(signal.SIGCONT, *TOWERS)
cluster.start("host-2")
run.on_air()
cluster.kill("host-1")
run.at(4)
cluster.start("host-1")
verdict = run.result()
print(*verdict["reasons"])
conclude(not verdict["unreported"], summary(verdict))
