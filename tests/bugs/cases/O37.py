"""host-2 runs through a whole run, cannot reach the collectors, and then loses its disk. So its
outcomes are unreported. The cluster is switched off and on twice, and serves another run. The first
run must stay `incomplete`.

With --control, the cluster is switched off and on only once.
"""

import re
import shutil
import time

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, TOWERS, small_cluster


def start_without_collectors(cluster, name):
    """Its copy of the layout has them at ports where nobody listens."""
    right, cluster.path = cluster.path, shutil.copytree(cluster.path, TMP / "wrong")
    file = cluster.path / "cluster.toml"
    file.write_text(re.sub(r"port = (\d+ },  # collector)", r"port = 1\1", file.read_text()))
    cluster.start(name)
    cluster.path = right


def reboot(cluster):
    """After a real one, the towers' saved clocks are void too."""
    cluster.stop()
    for name in TOWERS:
        (cluster.data(name) / "run.clock").unlink(missing_ok=True)
    cluster.start().serving()
    time.sleep(2)


def trial(cluster):
    start_without_collectors(cluster, "host-2")
    before = cluster.start().serving().run("run", "--segments=3", "--wait=5").result()
    need(before["unreported"] == 60, f"at first: {before['headline']}")
    cluster.stop("host-2")
    cluster.wipe("host-2")
    for _ in range(1 if CONTROL else 2):
        reboot(cluster)
    need(cluster.run("next", "--segments=1").finish().status == 0, "no next run")
    after = cluster.fetch("run", "--wait=1").json
    return after["unreported"] == 60, f"incomplete, and now {after['headline']} {after['absences']}"


conclude(*trial(small_cluster(2, FORTY_PHONES)))
