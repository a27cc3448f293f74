"""All three members are restored from a backup while a later run is on air. Once that run has been
whole and five more have followed, the store must have none of its plans.

With --control, the members only restart.
"""

import contextlib
import shutil
import sqlite3

from bugs.harness.case import CONTROL, TMP, conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, STORES, small_cluster
from bugs.harness.commands import run_id

SHORT = "--segments=1", "--set=segment_ms=250"


def plans_in(run):
    with contextlib.closing(sqlite3.connect(f"file:{run}/plans.db?mode=ro", uri=True)) as database:
        return database.execute("SELECT count(*) FROM plans").fetchone()[0]


def plans_of_match(cluster):
    return sum(run_id("match") in key for key in cluster.ledger("store-1"))


def trial(cluster):
    cluster.start().serving().stop(*STORES)
    for name in STORES:
        shutil.copytree(cluster.data(name), TMP / "backup" / name)
    run = cluster.start().serving().run("match", "--segments=12", "--set=plan_ahead=20").on_air()
    need(wait_for(lambda: plans_in(run.out) == 12, 20), "the plans were not copied")
    cluster.stop(*STORES)
    if not CONTROL:
        cluster.wipe(*STORES)
        shutil.copytree(TMP / "backup", TMP / "data", dirs_exist_ok=True)
    cluster.start().serving()
    run.result()
    need(cluster.fetch("match").verdict == "kept", "the match is not whole")
    for later in range(5):
        cluster.run(f"later-{later}", *SHORT).result()
    need(run_id("match") not in cluster.runs(), "it is still listed")
    gone = wait_for(lambda: plans_of_match(cluster) == 0, 8, 0.5)
    return gone, f"the store has {plans_of_match(cluster)} plans of a run that it does not list"


conclude(*trial(small_cluster(1, FORTY_PHONES)))
