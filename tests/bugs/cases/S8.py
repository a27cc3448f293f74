"""A run is started from a machine whose clock is a day ahead. The next start fails halfway, because
two store disks hang for a while. After that, `run` must work again.
"""

import time

from bugs.harness.case import TMP, conclude, need
from bugs.harness.cluster import TWO_GROUPS, small_cluster
from bugs.harness.shim import shim


def trial(cluster):
    flag = TMP / "stall"
    cluster.start("store-2", "store-3", prefix=shim(STALL_FLAG=flag))
    cluster.start()
    cluster.serving()
    first = cluster.run("first", prefix=shim(CLOCK_SHIFT_S=86400)).finish(60)
    need(first.status == 0, "the first run was not kept")

    time.sleep(3)
    flag.touch()
    need(cluster.run("second", "--wait=3").finish(30).status == 4, "the second run did not fail")
    flag.unlink()
    need(cluster.serves(), "the store did not come back")

    third = cluster.run("third", "--wait=5").finish(60)
    if third.status is None:
        return False, "`run --wait 5` has not ended after 60 s, on a sound cluster"
    return third.status == 0, f"the third run: {third.verdict}"


conclude(*trial(small_cluster(1, TWO_GROUPS)))
