"""A fetch calls a run collected while it is still on air, and the cluster later drops it."""

import sys

from bugs.harness.case import BUG, RIGHT
from bugs.harness.commands import run_id
from bugs.harness.lab import LabCluster


def trial():
    cluster = LabCluster(2).start()
    operator = cluster.air("lost", "--segments=10", "--set=plan_ahead=10")
    operator.kill()
    run = run_id("lost")
    early = cluster.fetched("early", wait_s=1)
    operator.at(14)
    collected = cluster.runs()[run]["collected"]
    print(
        f"fetched on air: {early['unreported']} of 4000 outcomes unreported; listed as collected:"
        f" {collected}"
    )
    for number in range(4):
        cluster.rehearse(f"later-{number}", [], "--segments=1")
    fresh = cluster.fetched("fresh", f"--run={run}")
    print(
        f"four runs later, fetched into a new directory: {fresh.get('verdict') or fresh['error']}"
    )
    return BUG if collected or fresh.get("unreported") != 0 else RIGHT


sys.exit(trial())
