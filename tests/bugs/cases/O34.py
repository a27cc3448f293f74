"""Every node is restored from a backup that was made before a late host had reported. The run's
directory has had the run whole since. A fetch into it must make the run collected again.

With --control, the backup is made after the host has reported.
"""

import shutil

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster


def trial(cluster):
    run = cluster.start().serving().run("run", "--segments=4").on_air()
    if CONTROL:
        run.finish()
    run.at(2.5)
    cluster.stop("host-2")
    shutil.copytree(cluster.data("host-2"), TMP / "backup/host-2")
    run.kill()
    run.at(6)
    cluster.stop("collector-1", "collector-2", "collector-3")
    cluster.stop()
    shutil.copytree(TMP / "data", TMP / "backup", dirs_exist_ok=True)
    need(cluster.start().serving().fetch("run", "--wait=10").status == 0, "it was not kept")

    cluster.stop()
    shutil.rmtree(TMP / "data")
    shutil.copytree(TMP / "backup", TMP / "data")
    cluster.start().serving()
    fetches = [cluster.fetch("run", "--wait=3") for _ in range(2)]
    (listed,) = cluster.runs().values()
    return listed["collected"], f"{fetches[-1].verdict}; it said: {fetches[-1].said.strip()}"


conclude(*trial(small_cluster(2, FORTY_PHONES)))
