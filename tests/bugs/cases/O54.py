"""One report in a run's directory is damaged, and the fetch that would mend it meets a full disk.
The directory must still give the rows that it gave before.

With --control, the disk has room.
"""

import contextlib
import shutil
import sqlite3
import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import call, rows

VOLUME = TMP / "volume"
RUN = VOLUME / "run"


def flip_a_bit(file):
    with contextlib.closing(sqlite3.connect(f"file:{file}?immutable=1", uri=True)) as database:
        query = "SELECT bytes FROM reports JOIN writers ON writer = number"
        (batch,) = database.execute(query + " WHERE segment = 2 AND host = 0").fetchone()
    content = bytearray(file.read_bytes())
    content[content.index(batch) + len(batch) // 2] ^= 1
    file.write_bytes(content)


def trial(cluster):
    cluster.start().serving().run("volume/run", "--segments=4").result()
    flip_a_bit(RUN / "outcomes.db")
    before = len(list(rows(RUN)))
    need(0 < before < 160, f"the damage left {before} of 160 rows")
    if not CONTROL:
        (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).free - 8192))
    fetch = cluster.fetch("volume/run", "--wait=2")
    need(fetch.status is not None, "the fetch did not end")
    (VOLUME / "other-files").unlink(missing_ok=True)
    after = len(list(rows(RUN)))
    said = call("export", RUN).stderr.strip()
    return after >= before, f"{before} rows before the fetch, and {after} after it: {said}"


enter_namespaces()
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "disk", VOLUME], check=True)
try:
    conclude(*trial(small_cluster(2, FORTY_PHONES, place=lambda name: "127.105.54.1")))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
