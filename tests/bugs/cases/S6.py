"""Somebody looks at a run early on, when all its plans are committed, and its operator is gone.

The outcomes that are acknowledged later are in no directory, so the cluster must keep the run.
"""

import shutil
import time

from bugs.harness.case import TMP, conclude, need
from bugs.harness.cluster import TWO_GROUPS, small_cluster


def trial(cluster):
    cluster.start()
    cluster.serving()
    cluster.run("match", "--segments=20", "--set=plan_ahead=20").on_air().kill()
    began = time.monotonic()
    time.sleep(2)
    peek = cluster.launch("report", TMP / "peek", "--wait=1").finish(15)
    copied = 1600 - peek.json["unreported"]
    shutil.rmtree(TMP / "peek")
    time.sleep(max(0, began + 25 - time.monotonic()))
    (listed,) = cluster.runs().values()
    for number in range(4):
        need(cluster.run(f"next-{number}", "--segments=1").finish(30).status == 0, "a run failed")
    fetched = cluster.launch("report", TMP / "again", "--run", listed["id"]).finish(40)
    figure = (
        f"with {copied} of 1600 outcomes copied, the run was listed as collected: "
        f"{listed['collected']}. After four more runs: {fetched.verdict}"
    )
    return fetched.status == 0, figure


conclude(*trial(small_cluster(1, TWO_GROUPS)))
