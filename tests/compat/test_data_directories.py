"""Nodes that start on the data directories of an earlier release still hold all of its last run."""

import contextlib
import json
import os
import re
import sqlite3
import subprocess
import tarfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("LAYERCAST", HERE.parents[1] / "build/layercast")).resolve()
COUNTS = {"store": 3, "tower": 2, "collector": 3, "host": 1}


def layercast(*words: object) -> str:
    command = [str(PROGRAM), *map(str, words)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def plans_in(run: Path) -> list[tuple[int, bytes]]:
    with contextlib.closing(sqlite3.connect(run / "plans.db")) as plans:
        return plans.execute("SELECT segment, bytes FROM plans").fetchall()


@pytest.mark.parametrize(
    ("release", "ending", "lost"),
    [
        ("0.2.0", "stopped", None),
        ("0.2.0", "crashed", None),
        # As before etcd has written its database. Its log has the last plan, but not its commit.
        ("0.2.0", "crashed", "*/etcd/member/snap/db"),
        ("0.3.0", "stopped", None),
        ("0.3.0", "crashed", None),
    ],
)
def test_a_run_is_fetched_whole_from_upgraded_nodes(
    tmp_path: Path, release: str, ending: str, lost: str | None
) -> None:
    with tarfile.open(HERE / f"{release}-nodes.tar.xz") as archive:
        archive.extractall(tmp_path)
    run, disks, cluster = tmp_path / "run", tmp_path / ending, tmp_path / "cluster"
    plans = plans_in(run)
    for file in run.glob("*.db*"):
        file.unlink()
    for file in disks.glob(lost) if lost else ():
        file.unlink()

    # New keys, under the old cluster's name. An address of its own keeps the ports free.
    here = f"127.78.{os.getpid() // 256 % 256}.{os.getpid() % 250 + 1}"
    places = [word for role, n in COUNTS.items() for word in (f"--{role}s", ",".join(n * [here]))]
    layercast("init", cluster, *places)
    name = int(json.loads((disks / "host-1/node.json").read_text())["cluster"])
    layout = cluster / "cluster.toml"
    layout.write_text(re.sub(r"\b[0-9a-f]{16}\b", f"{name:016x}", layout.read_text()))

    with contextlib.ExitStack() as nodes:
        for disk in disks.iterdir():
            node = subprocess.Popen([PROGRAM, "node", cluster, disk.name, "--data", disk])
            nodes.enter_context(node)
            nodes.callback(node.terminate)
        copies = run, tmp_path / "new"
        for copy in copies:
            layercast("report", copy, "--cluster", cluster, "--wait", 120)

    for copy in copies:
        assert len(plans) == 8 and plans_in(copy) == plans
        assert layercast("export", copy) == (tmp_path / "export.csv").read_text()
    assert not [*disks.glob("*/etcd"), *disks.glob("*/saved-log"), *disks.glob("*/*.damaged*")]
