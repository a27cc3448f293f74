"""Once a long run on air has been fetched, a new run must be able to replace it.

With --control, its segments last a minute, so no plan is added during a fetch. --ms=N gives another
length.
"""

import contextlib
import sqlite3
import sys

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster

TRIES = 3


def trial(cluster):
    length = next(
        (word[5:] for word in sys.argv if word.startswith("--ms=")), 60000 if CONTROL else 20
    )
    cluster.start().serving()
    # The large plan_ahead only saves waiting for 5,000 segments.
    options = [
        "--segments=100000",
        f"--set=segment_ms={length}",
        "--set=plan_ahead=5010",
        "--best-effort",
    ]
    cluster.run("long", *options).on_air(100).kill()
    for number in range(TRIES):
        fetch = cluster.fetch("long", "--wait=1")
        need("verdict" in fetch.json, fetch.said)
        run = cluster.run(f"next-{number}", "--segments=1").finish()
        if run.status != 4:
            return True, f"replaced after {number + 1} fetches"
        need("nobody has collected" in run.verdict, run.verdict)
    with contextlib.closing(sqlite3.connect(TMP / "long/plans.db")) as plans:
        (copied,) = plans.execute("SELECT count(*) FROM plans").fetchone()
    return False, f"after {TRIES} fetches, with {copied} plans in the directory: {run.verdict}"


conclude(*trial(small_cluster(2, FORTY_PHONES)))
