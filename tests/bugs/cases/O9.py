"""A fetch that gets none of a run's acknowledged reports must not call the run collected.

collector-3 is down during the run. Afterwards the hosts are switched off, collector-1 is replaced,
and collector-2 is away during the fetch. With --control, collector-1 keeps its disk.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import run_id

HOSTS = ["host-1", "host-2"]


def trial(cluster):
    cluster.start().serving()
    match = cluster.run("match", "--segments=4").on_air()
    cluster.kill("collector-3")
    match.kill()
    time.sleep(7)
    cluster.await_reports()
    run = run_id("match")
    cluster.stop(*HOSTS, "collector-1", "collector-2")
    if not CONTROL:
        cluster.wipe("collector-1")
    cluster.start("collector-1", "collector-3")

    fetched = cluster.fetch("first-try", "--wait=8")
    lacking, collected = fetched.json.get("unreported"), cluster.runs()[run]["collected"]
    print(
        f"fetched: {fetched.verdict}, with {lacking} of 160 outcomes unreported; listed as"
        f" collected: {collected}"
    )
    if lacking == 0 or not collected:
        return True, "no run was called collected that was not"
    cluster.start()
    for number in range(4):
        need(
            cluster.run(f"later-{number}", "--segments=1").finish().status in (0, 1), "a run failed"
        )
    again = cluster.fetch("again", "--run", run, "--wait=5")
    return (
        False,
        f"called collected with {160 - lacking} of 160 outcomes. Four runs later: {again.verdict}",
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
