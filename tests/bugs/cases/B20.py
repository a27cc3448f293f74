"""A fetch that got few of a run's plans, since the store lacked the run just then, must not make it
whole. The members were started before their volumes were mounted, as docs/store.md allows.

With --control, that fetch is left out.
"""

import contextlib
import os
import sqlite3
import time

from bugs.harness.case import CONTROL, TMP, conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, STORES, small_cluster
from bugs.harness.commands import run_id

SEGMENTS = 20
SHORT = "--set=segment_ms=250"
ADDRESS = f"127.105.20.{os.getpid() % 250 + 1}"


def plans_in(run):
    with contextlib.closing(sqlite3.connect(TMP / run / "plans.db")) as database:
        return database.execute("SELECT count(*) FROM plans").fetchone()[0]


def trial(cluster):
    cluster.start().serving()
    cluster.run("match", f"--segments={SEGMENTS}", SHORT).on_air().kill()
    run = run_id("match")

    def stored(name):
        return sum(run in key for key in cluster.ledger(name))

    need(wait_for(lambda: all(stored(n) == SEGMENTS for n in STORES), 20), "plans are missing")
    time.sleep(4)
    cluster.stop(*STORES)
    for name in STORES:
        cluster.start(name, data=TMP / "unmounted" / name)
    cluster.serving()
    if not CONTROL:
        fetched = cluster.fetch("match", "--wait=5")
        print(f"the fetch: {fetched.verdict}, and it said {fetched.said!r}")
    for name in STORES:
        cluster.stop(name)
        cluster.start(name).serving()
    need(wait_for(lambda: run in cluster.runs(), 10, 0.5), "the run did not come back")
    collected = cluster.runs()[run]["collected"]
    for later in range(4):
        cluster.run(f"later-{later}", "--segments=1", SHORT).result()
    cluster.run("last", "--segments=1", SHORT).result()
    left = max(map(stored, STORES))
    return max(left, plans_in("match")) == SEGMENTS, (
        f"collected: {collected}; of {SEGMENTS} committed plans the directory has "
        f"{plans_in('match')}, and the ledgers have {left}"
    )


conclude(*trial(small_cluster(1, FORTY_PHONES, place=lambda name: ADDRESS)))
