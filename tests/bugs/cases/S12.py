"""Each ledger has one flipped bit, each in another plan. So every plan has two sound copies."""

import contextlib
import sqlite3
import time

from bugs.harness.case import TMP, conclude, need, wait_for
from bugs.harness.cluster import STORES, TWO_GROUPS, small_cluster


def trial(cluster):
    cluster.start()
    cluster.serving()
    cluster.run("run", "--segments=8").on_air().kill()
    need(
        wait_for(lambda: all(len(cluster.ledger(n)) == 8 for n in STORES), 20), "plans are missing"
    )
    time.sleep(10)
    cluster.await_reports()
    cluster.stop()
    plans = cluster.ledger("store-1")
    for name, key in zip(STORES, plans):
        file = cluster.data(name) / "ledger.db"
        with contextlib.closing(sqlite3.connect(file)) as database:
            query = "SELECT value FROM records WHERE key = ?"
            (value,) = database.execute(query, [key.encode()]).fetchone()
        content = bytearray(file.read_bytes())
        content[content.index(value) + len(value) // 2] ^= 1
        file.write_bytes(content)

    cluster.start(*STORES, "collector-1", "collector-2", "collector-3")
    need(cluster.serves(), "the store did not start again")
    fetched = cluster.launch("report", TMP / "rescued", "--wait=10").finish(50)
    left = set(cluster.ledger("store-1")) & set(plans)
    return (
        fetched.status == 0,
        f"the store has {len(left)} of 8 plans. The fetch: {fetched.verdict}",
    )


conclude(*trial(small_cluster(1, TWO_GROUPS)))
