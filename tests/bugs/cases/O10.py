"""A collector that starts on a backup which was made while it ran must catch up in full.

The backup copies reports.db first, and its log after SQLite's next checkpoint, as `tar` or `rsync`
do when the file is large or the collector busy. With --control, it copies them at once.
"""

import shutil
import time

from bugs.harness.case import CONTROL, TMP, conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import run_id

NODE = "collector-1"


def trial(cluster):
    cluster.start().serving()
    options = ["--segments=700", "--set=segment_ms=50", "--set=plan_ahead=100", "--force"]
    match = cluster.run("match", *options).on_air()
    run, database, backup = run_id("match"), cluster.data(NODE) / "reports.db", TMP / "backup"

    def await_checkpoint():
        size = database.stat().st_size
        need(wait_for(lambda: database.stat().st_size > size, 30), "there was no checkpoint")
        time.sleep(1)

    await_checkpoint()
    shutil.copytree(cluster.data(NODE), backup, ignore=shutil.ignore_patterns("*-wal", "*-shm"))
    if not CONTROL:
        await_checkpoint()
    for suffix in ("-shm", "-wal"):
        shutil.copy(f"{database}{suffix}", backup)
    need(match.finish().json.get("unreported") == 0, f"the run was {match.verdict}")
    need(cluster.run("second", "--segments=2").finish().status in (0, 1), "a run failed")

    cluster.stop(NODE)
    cluster.wipe(NODE)
    shutil.copytree(backup, cluster.data(NODE))
    before = len(cluster.log(NODE))
    cluster.start()
    need(wait_for(lambda: "caught up" in cluster.log(NODE)[before:], 20), "it did not catch up")
    need(cluster.run("third", "--segments=2").finish().status in (0, 1), "a run failed")
    print(
        f"{NODE} said that it had caught up, and found damage:"
        f" {'damaged' in cluster.log(NODE)[before:]}"
    )

    cluster.kill("collector-2", "collector-3")
    cluster.wipe("collector-2", "collector-3")
    cluster.start()
    time.sleep(5)
    fetched = cluster.fetch("again", "--run", run, "--wait=8")
    lost = fetched.json.get("unreported")
    need(lost is not None, fetched.said)
    return (
        lost == 0,
        f"once the other two were replaced, {lost} of 28000 acknowledged outcomes were gone",
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
