"""A running collector's disk fills while its log holds pages that its file lacks. A small run then
expires, and the collector must erase it.

With --control, the disk keeps its room.
"""

import contextlib
import shutil
import sqlite3
import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, small_cluster
from bugs.harness.commands import run_id

VOLUME = TMP / "volume"
REPORTS = VOLUME / "data/reports.db"
SHORT = "--segments=1", "--set=segment_ms=250"


def ask(query):
    with contextlib.closing(sqlite3.connect(f"file:{REPORTS}?mode=ro", uri=True)) as database:
        return [value for (value,) in database.execute(query)]


def holds(run):
    return run in [f"{id % 2**64:016x}" for id in ask("SELECT id FROM runs")]


def trial(cluster):
    cluster.start("collector-1", data=REPORTS.parent)
    cluster.start().serving().run("first", *SHORT).result()
    for later in range(3):
        cluster.run(f"later-{later}", *SHORT).result()
    need(wait_for(lambda: holds(run_id("first")), 60), "it never had the run")
    need(4096 * ask("PRAGMA page_count")[0] > REPORTS.stat().st_size, "its log has no new pages")
    if not CONTROL:
        with contextlib.suppress(OSError):
            (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).total))
    cluster.run("last", *SHORT).result()
    need(run_id("first") not in cluster.runs(), "it has not expired")
    erased = wait_for(lambda: not holds(run_id("first")), 30, 0.5)
    return erased, f"erased: {erased}; {shutil.disk_usage(VOLUME).free} bytes are free"


enter_namespaces()
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "disk", VOLUME], check=True)
try:
    conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: "127.105.62.1")))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
