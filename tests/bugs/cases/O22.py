"""A full disk must end export with status 4, or not stop it at all.

With --control, the disk has room.
"""

import contextlib
import shutil
import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import call
from bugs.harness.runs import Command


def trial(cluster):
    need(
        Command("simulate", FORTY_PHONES, "--out", TMP / "match").finish().status in (0, 1),
        "no run",
    )
    disk = TMP / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "disk", disk], check=True)
    try:
        # As results.md allows: the -wal files are empty.
        shutil.copytree(
            TMP / "match", disk / "match", ignore=shutil.ignore_patterns("*-wal", "*-shm")
        )
        if not CONTROL:
            with contextlib.suppress(OSError):
                (disk / "filler").write_bytes(bytes(5 << 20))
        export = call("export", disk / "match")
    finally:
        subprocess.run(["umount", disk])
    rows = len(export.stdout.splitlines()[1:])
    return (
        export.returncode == 4 or (export.returncode, rows) == (0, 240),
        f"status {export.returncode}, {rows} rows: {export.stderr.strip()}",
    )


enter_namespaces()
conclude(*trial(small_cluster(2, FORTY_PHONES)))
