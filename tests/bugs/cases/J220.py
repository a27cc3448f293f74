"""One tower is away while all other nodes lose their disks, so it alone knows the last run. The
next run has a lower serial, since its operator's clock is an hour behind. The tower returns in
mid-run, once from its disk and once from a pause. It must join that run, and not end it.

With --control, the clocks agree.
"""

import signal

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, small_cluster
from bugs.harness.shim import shim

cluster = small_cluster(1, FOUR_PHONES).start().serving()
others = [name for name in cluster.names if name != "tower-2"]


def runs_taken():
    return cluster.log("tower-2").count("is the cluster's run")


def trial(name, leave, come_back, runs_to_take):
    ahead = shim(CLOCK_SHIFT_S=0 if CONTROL else 3600)
    lost = cluster.run(f"lost-{name}", "--segments=1", prefix=ahead).finish()
    need(lost.status == 0, f"no first run: {lost.verdict}")
    leave()
    cluster.kill(*others)
    cluster.wipe(*others)
    cluster.start(*others).serving()
    before = runs_taken()
    run = cluster.run(name, "--segments=3").on_air()
    come_back()
    run.finish()
    if run.status != 0:
        conclude(False, f"back from its {name}: status {run.status}, {run.verdict}")
    if not wait_for(lambda: runs_taken() >= before + runs_to_take, 20):
        conclude(False, f"back from its {name}, it never joined the run")


trial("disk", lambda: cluster.kill("tower-2"), lambda: cluster.start("tower-2"), 2)
trial(
    "pause",
    lambda: cluster.signal(signal.SIGSTOP, "tower-2"),
    lambda: cluster.signal(signal.SIGCONT, "tower-2"),
    1,
)
conclude(True, "both runs were kept, and the tower joined them")
