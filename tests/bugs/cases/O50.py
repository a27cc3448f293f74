"""`report DIR --cluster` is given four directories of runs that this cluster never had. The
cluster's only run must stay on it, since it is one of its last four.

With --control, only three are given.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import run_id
from bugs.harness.runs import Run

SHORT = "--segments=1", "--force"


def trial(cluster):
    cluster.start().serving().run("own", *SHORT).result()
    need(cluster.runs()[run_id("own")]["collected"], "it was not collected")
    for number in range(3 if CONTROL else 4):
        Run(f"local-{number}", FORTY_PHONES, *SHORT, "--hosts=1").result()
        cluster.fetch(f"local-{number}", "--wait=1")
    time.sleep(1)
    again = cluster.fetch("again", "--run", run_id("own"), "--wait=10")
    return again.json.get("unreported") == 0, f"a fetch of the cluster's only run: {again.verdict}"


conclude(*trial(small_cluster(1, FORTY_PHONES)))
