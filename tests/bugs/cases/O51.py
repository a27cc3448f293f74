"""A collector's disk has less room than a run takes when that run expires. The collector must
erase it, and not fill its disk for good in the attempt.

With --control, the disk keeps its room.
"""

import contextlib
import shutil
import sqlite3
import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import run_id

VOLUME = TMP / "volume"
REPORTS = VOLUME / "data/reports.db"
LONG = "--segments=2000", "--set=segment_ms=5", "--set=plan_ahead=2000", "--set=spread_ms=0"
SHORT = "--segments=1", "--set=segment_ms=250"
ROOM = 700_000


def holds(run):
    with contextlib.closing(sqlite3.connect(f"file:{REPORTS}?mode=ro", uri=True)) as database:
        return run in [f"{id % 2**64:016x}" for (id,) in database.execute("SELECT id FROM runs")]


def trial(cluster):
    cluster.start("collector-1", data=REPORTS.parent)
    cluster.start().serving().run("long", *LONG, "--force").result()
    for later in range(3):
        cluster.run(f"later-{later}", *SHORT).result()
    cluster.stop("collector-1")  # That empties its log, which would else lend up to 4 MB.
    need(REPORTS.stat().st_size > 1.5 * ROOM, "the run is too small")
    if not CONTROL:
        (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).free - ROOM))
    cluster.start("collector-1", data=REPORTS.parent)
    cluster.run("last", *SHORT).result()
    need(run_id("long") not in cluster.runs(), "it has not expired")
    erased = wait_for(lambda: not holds(run_id("long")), 10, 0.5)
    failing = cluster.metric("collector-1", "collector_disk_failing")
    free = shutil.disk_usage(VOLUME).free
    return erased, f"erased: {erased}; collector_disk_failing is {failing}; {free} bytes are free"


enter_namespaces()
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", VOLUME], check=True)
try:
    conclude(*trial(small_cluster(8, FORTY_PHONES, place=lambda name: "127.105.51.1")))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
