"""A run that was collected and deleted must not come back as one that is not collected.

With --control, store-3 comes back before the cluster is restarted, and has time to catch up.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import run_id


def trial(cluster):
    cluster.start().serving()
    match = cluster.run("match", "--segments=4").on_air()
    cluster.kill("store-3")
    need(match.finish().status in (0, 1), match.said)
    run = run_id("match")
    for number in range(5):
        need(
            cluster.run(f"later-{number}", "--segments=1").finish().status in (0, 1), "a run failed"
        )
    need(run not in cluster.runs(), "the run was not deleted")
    if CONTROL:
        cluster.start("store-3").serving()
        time.sleep(5)
    cluster.stop()
    cluster.start().serving()

    before = cluster.runs()
    if run not in before:
        return True, "the deleted run stayed away"
    fetched = cluster.fetch("again", "--run", run, "--wait=5")
    pushed_out = len(before.keys() - cluster.runs().keys())
    lost = fetched.json.get("unreported")
    return (
        lost == 0,
        (
            f"the deleted run is listed with collected = {before[run]['collected']}, and is fetched"
            f" as {fetched.verdict}: {lost} of 160 outcomes unreported. That pushed"
            f" {pushed_out} whole run off the list"
        ),
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
