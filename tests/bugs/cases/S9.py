"""One member's syncs hang for a while, but its etcd has every plan. Then one of the others comes
back wiped and one rewound. A rival tower was away meanwhile. No segment may get two plans.
"""

import shutil
import time

from bugs.harness.case import TMP, conclude, need
from bugs.harness.cluster import TWO_GROUPS, small_cluster
from bugs.harness.shim import shim


def trial(cluster):
    flag, old = TMP / "stall", TMP / "old-copy"
    cluster.start("store-3", prefix=shim(STALL_FLAG=flag))
    cluster.start("tower-2", options=["--assume-independent"])
    cluster.start()
    cluster.serving()
    cluster.stop("store-2")
    shutil.copytree(cluster.data("store-2"), old)
    cluster.start("store-2")
    need(cluster.serves(), "store-2 did not rejoin")

    run = cluster.run("run", "--segments=22", "--set=group.*.burst_ms=30").on_air()
    cluster.kill("tower-2")
    flag.touch()
    time.sleep(5)
    cluster.kill("store-1", "store-2")
    cluster.wipe("store-1")
    cluster.wipe("store-2")
    shutil.copytree(old, cluster.data("store-2"))
    cluster.start("store-1", "store-2")
    time.sleep(0.5)
    flag.unlink()
    cluster.start("tower-2", options=["--assume-independent"])
    need(run.finish(120).status in (0, 1), f"the run failed: {run.verdict}")
    two = run.json["segments_with_two_plans"]
    return two == 0, f"the verdict is {run.verdict}, and {two} segments had two plans"


conclude(*trial(small_cluster(1, TWO_GROUPS)))
