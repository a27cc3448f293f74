"""Collectors that start again on full disks serve nothing of what they have acknowledged."""

import contextlib
import sys

from bugs.harness.case import BUG, RIGHT
from bugs.harness.cluster import COLLECTORS
from bugs.harness.commands import run_id
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind


def trial():
    cluster = LabCluster(2, on(COLLECTORS, Kind.FULL, 0, 0)).start()
    cluster.rehearse("first", [], "--segments=4")
    run = f"--run={run_id('first')}"
    with contextlib.ExitStack() as full:
        for name in COLLECTORS:
            full.enter_context(cluster.lab.nodes[name].disk.full())
        before = cluster.fetched("before", run)
        for name in COLLECTORS:
            with cluster.killed(name):
                pass
        after = cluster.fetched("after", run, wait_s=10)
    print(
        f"outcomes that full collectors do not give: {before['unreported']} of 1600; after a"
        f" restart: {after['unreported']}"
    )
    return BUG if before["unreported"] or after["unreported"] else RIGHT


sys.exit(trial())
