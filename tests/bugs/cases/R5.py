"""A fetch does not mend a damaged batch, yet calls the run collected. The good copies then go."""

import sys
import time

from bugs.harness.case import BUG, RIGHT, TMP
from bugs.harness.commands import run_id
from bugs.harness.lab import LabCluster, flip

BATCH = (
    "SELECT bytes FROM reports JOIN writers ON writers.number = writer WHERE segment = 0 AND"
    " host = 0"
)


def trial():
    cluster = LabCluster(2).start()
    operator = cluster.air("first", "--segments=6")
    time.sleep(4)
    operator.kill()
    time.sleep(5)
    run = run_id("first")
    flip(TMP / "first" / "outcomes.db", BATCH, 12, 0x01)

    fetched = cluster.fetched("first")
    print(
        f"fetched: {fetched.get('verdict') or fetched['error']},"
        f" {fetched.get('unreported')} unreported; listed as collected:"
        f" {cluster.runs()[run]['collected']}"
    )
    for number in range(4):
        cluster.rehearse(f"later-{number}", [], "--segments=1")
    again = cluster.fetched("first", wait_s=3)
    fresh = cluster.fetched("fresh", f"--run={run}", wait_s=3)
    print(f"four runs later, into a new directory: {fresh.get('verdict') or fresh['error']}")
    lost = min(again.get("unreported", 2400), fresh.get("unreported", 2400))
    print(f"acknowledged outcomes that no copy has any more: {lost}")
    return BUG if lost else RIGHT


sys.exit(trial())
