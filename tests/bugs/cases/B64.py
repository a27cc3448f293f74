"""A host stands still for 4 s, and is then restarted as a service manager does it: SIGTERM, and
SIGCONT so that it hears that. It was away throughout, so nothing may stay unreported.

With --control, it is killed without being woken.
"""

import signal

from bugs.harness.case import CONTROL, conclude, enter_namespaces
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import summary

enter_namespaces()
cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=lambda name: "127.106.0.1")
cluster.start().serving()
options = ["--segments=12", "--set=deadline_ms=4000", "--set=spread_ms=0", "--wait=6"]
run = cluster.run("run", *options).on_air()
run.at(3.5)
cluster.signal(signal.SIGSTOP, "host-1")
run.at(7.5)
if CONTROL:
    cluster.kill("host-1")
else:
    cluster.nodes["host-1"].terminate()
    cluster.signal(signal.SIGCONT, "host-1")
    cluster.nodes.pop("host-1").wait(20)
cluster.start("host-1")
verdict = run.result()
print(*verdict["reasons"])
conclude(verdict["verdict"] == "kept", summary(verdict))
