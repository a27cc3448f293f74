"""Fetching a late host's reports of one run must not erase another that the cluster still lists.

With --control, that fetch is left out.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import run_id


def trial(cluster):
    cluster.start().serving()
    late = cluster.run("late", "--segments=4", "--wait=5").on_air()
    time.sleep(3)
    cluster.kill("host-2")
    need(late.finish().verdict == "incomplete", f"the first run was {late.verdict}")
    cluster.start("host-2")
    time.sleep(3)
    for name in ("match", "later-1", "later-2", "later-3"):
        need(cluster.run(name, "--segments=2").finish().status in (0, 1), "a run failed")
    if not CONTROL:
        need(cluster.fetch("late").json.get("unreported") == 0, "host-2 did not explain its gap")
    time.sleep(1)

    run = run_id("match")
    if run not in cluster.runs():
        return True, "the cluster does not say that it keeps the run"
    fetched = cluster.fetch("again", "--run", run, "--wait=5")
    lost = fetched.json.get("unreported")
    need(lost is not None, fetched.said)
    return lost == 0, f"listed, and fetched as {fetched.verdict}: {lost} of 80 outcomes are gone"


conclude(*trial(small_cluster(2, FORTY_PHONES)))
