"""All three members are restored from a backup, by the manual's steps. An operator whose wall clock
is an hour behind that of the last run's operator must still be able to start a run.

With --control, the clocks agree.
"""

import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, STORES, small_cluster
from bugs.harness.shim import shim

SHORT = ("--segments=1", "--wait=10")


def tar(cluster, action):
    for name in STORES:
        cluster.data(name).mkdir(exist_ok=True)
        subprocess.run(["tar", "-C", cluster.data(name), action, TMP / f"{name}.tar", "."])


def trial(cluster):
    cluster.start().serving().stop(*STORES)
    tar(cluster, "-cf")
    cluster.start().serving()
    ahead = shim(CLOCK_SHIFT_S=0 if CONTROL else 3600)
    need(cluster.run("first", *SHORT, prefix=ahead).finish().status == 0, "no first run")

    cluster.stop(*STORES)
    cluster.wipe(*STORES)
    tar(cluster, "-xf")
    cluster.start().serving()
    for number in range(3):
        run = cluster.run(f"next-{number}", *SHORT).finish()
        if run.status != 4:
            return run.status == 0, f"try {number + 1}: {run.verdict}"
    return False, f"three runs in a row end with status 4: {run.verdict}"


conclude(*trial(small_cluster(1, FORTY_PHONES)))
