"""After four runs from an operator whose clock is an hour ahead, the next is erased at once."""

import sys
import time

from bugs.harness.case import BUG, RIGHT
from bugs.harness.commands import run_id
from bugs.harness.lab import LabCluster
from bugs.harness.shim import shim


def trial():
    cluster = LabCluster(2).start()
    for number in range(4):
        cluster.rehearse(f"earlier-{number}", [], "--segments=1", prefix=shim(CLOCK_SHIFT_S=3600))
    cluster.rehearse("latest", [], "--segments=3")
    time.sleep(2)
    run = run_id("latest")
    cluster.fetched("default")
    print(f"a new directory gets the latest run: {run_id('default') == run}")
    fresh = cluster.fetched("fresh", f"--run={run}", wait_s=3)
    print(f"the latest run, fetched by its id: {fresh.get('verdict') or fresh['error']}")
    return RIGHT if fresh.get("unreported") == 0 else BUG


sys.exit(trial())
