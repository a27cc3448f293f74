"""The operator's disk fills during a fetch into a directory that has every plan and lacks reports.
`report --cluster --wait 2` must name the full disk and end with status 4.

With --control, the disk has room, and the fetch must end with a verdict.
"""

import contextlib
import shutil
import sqlite3
import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster

VOLUME = TMP / "volume"
SEGMENTS = 300
LIMIT_S = 25


def plans_in(run):
    with contextlib.closing(sqlite3.connect(f"file:{run}/plans.db?mode=ro", uri=True)) as database:
        return database.execute("SELECT count(*) FROM plans").fetchone()[0]


def trial(cluster):
    sizes = f"--segments={SEGMENTS}", f"--set=plan_ahead={SEGMENTS}", "--set=segment_ms=20"
    run = cluster.start().serving().run("volume/run", *sizes, "--force").on_air()
    need(wait_for(lambda: plans_in(run.out) == SEGMENTS, 20), "the plans were not copied")
    run.kill()
    need(cluster.fetch("elsewhere").json.get("unreported") == 0, "the cluster lacks reports")
    if not CONTROL:
        (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).free - 40_000))
    fetch = cluster.launch("report", run.out, "--wait=2").finish(LIMIT_S)
    status = fetch.status
    fetch.kill()
    if status is None:
        return False, f"it has not ended after {LIMIT_S} s, and said: {fetch.said[-300:]}"
    return status in ((0, 1) if CONTROL else (4,)), f"status {status}: {fetch.verdict}"


enter_namespaces()
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "disk", VOLUME], check=True)
try:
    conclude(*trial(small_cluster(3, FORTY_PHONES, place=lambda name: "127.105.53.1")))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
