"""The three members are lost, and restored from a backup while the collectors keep their disks.
A run that the cluster then lists must have its reports.

With --control, the collectors are restored too.
"""

import os
import shutil
import time

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import COLLECTORS, FORTY_PHONES, STORES, small_cluster
from bugs.harness.commands import run_id

ADDRESS = f"127.105.23.{os.getpid() % 250 + 1}"
SHORT = "--segments=2", "--set=segment_ms=250"


def trial(cluster):
    cluster.start().serving()
    cluster.run("first", *SHORT).result()
    cluster.stop()
    shutil.copytree(TMP / "data", TMP / "backup")
    cluster.start().serving()
    for later in range(4):
        cluster.run(f"later-{later}", *SHORT).result()
    time.sleep(1)
    lost = STORES + (COLLECTORS if CONTROL else ())
    cluster.stop(*lost)
    cluster.wipe(*lost)
    for name in lost:
        shutil.copytree(TMP / "backup" / name, cluster.data(name))
    cluster.start().serving()
    if run_id("first") not in cluster.runs():
        return True, "it is not listed"
    fetched = cluster.fetch("again", "--run", run_id("first"), "--wait=3")
    gone = fetched.json.get("unreported")
    need(gone is not None, fetched.said)
    return gone == 0, f"listed, and {gone} of 80 outcomes are gone"


conclude(*trial(small_cluster(1, FORTY_PHONES, place=lambda name: ADDRESS)))
