"""Nodes that start on the data directories of an earlier release still hold all of its last run."""

import contextlib
import json
import os
import re
import sqlite3
import subprocess
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

pytestmark = pytest.mark.needs(cores=4, faults=True)

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("LAYERCAST", HERE.parents[1] / "build/layercast")).resolve()
COUNTS = {"store": 3, "tower": 2, "collector": 3, "host": 1}
BRIEF = """
budget = 60
packet_bytes = 200
segments = 1
video.layer_packets = [8, 12]
group = [{ name = "all", phones = 40, target_layer = 2, loss = 0.05 }]
"""


def layercast(*words: object) -> str:
    command = [str(PROGRAM), *map(str, words)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def plans_in(run: Path) -> list[tuple[int, bytes]]:
    with contextlib.closing(sqlite3.connect(run / "plans.db")) as plans:
        return plans.execute("SELECT segment, bytes FROM plans").fetchall()


def unpack(release: str, folder: Path) -> None:
    with tarfile.open(HERE / f"{release}-nodes.tar.xz") as archive:
        archive.extractall(folder)


@contextlib.contextmanager
def upgraded(disks: Path) -> Iterator[Path]:
    """Runs today's nodes on the disks, and gives their cluster's directory."""
    # New keys, under the old cluster's name. An address of its own keeps the ports free.
    cluster = disks.parent / "cluster"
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
        yield cluster


def rehearse(cluster: Path, *names: str) -> None:
    scenario = cluster.parent / "brief.toml"
    scenario.write_text(BRIEF)
    for name in names:
        words = ["run", scenario, "--cluster", cluster, "--out", cluster.parent / name]
        done = subprocess.run(
            [PROGRAM, *map(str, words), "--wait=120", "--json"], stdout=subprocess.PIPE
        )
        assert json.loads(done.stdout)["unreported"] == 0


def listed(cluster: Path) -> dict[str, bool]:
    runs = json.loads(layercast("report", "--cluster", cluster, "--list", "--json", "--wait=120"))
    return {run["id"]: run["collected"] for run in runs["runs"]}


@pytest.mark.parametrize(
    ("release", "ending", "lost"),
    [
        ("0.2.0", "stopped", None),
        ("0.2.0", "crashed", None),
        # As before etcd has written its database. Its log has the last plan, but not its commit.
        ("0.2.0", "crashed", "*/etcd/member/snap/db"),
        ("0.3.0", "stopped", None),
        ("0.3.0", "crashed", None),
        ("0.4.0", "stopped", None),
        ("0.4.0", "crashed", None),
        ("0.5.0", "stopped", None),
        ("0.5.0", "crashed", None),
        ("0.6.0", "stopped", None),
        ("0.6.0", "crashed", None),
        ("0.7.0", "stopped", None),
        ("0.7.0", "crashed", None),
        ("e09af1e2", "stopped", None),
        ("e09af1e2", "crashed", None),
    ],
)
def test_a_run_is_fetched_whole_from_upgraded_nodes(
    tmp_path: Path, release: str, ending: str, lost: str | None
) -> None:
    unpack(release, tmp_path)
    run, disks = tmp_path / "run", tmp_path / ending
    plans = plans_in(run)
    for file in run.glob("*.db*"):
        file.unlink()
    for file in disks.glob(lost) if lost else ():
        file.unlink()

    with upgraded(disks) as cluster:
        assert [*listed(cluster).values()] == [release not in ("0.2.0", "0.3.0")]
        copies = run, tmp_path / "new"
        for copy in copies:
            layercast("report", copy, "--cluster", cluster, "--wait", 120)

    for copy in copies:
        assert len(plans) == 8 and plans_in(copy) == plans
        assert layercast("export", copy) == (tmp_path / "export.csv").read_text()
        # V312. No earlier release opens settings of a format above 6.
        assert json.loads((copy / "run.json").read_text())["format"] > 6
    assert not [*disks.glob("*/etcd"), *disks.glob("*/saved-log"), *disks.glob("*/*.damaged*")]
    # T501. Earlier releases start on labels of up to format 7.
    assert min(json.loads(label.read_text())["format"] for label in disks.glob("*/node*.json")) > 7


def test_a_run_that_only_the_old_collectors_call_collected_outlasts_four_more(
    tmp_path: Path,
) -> None:
    """O1. Release 0.3.0 told its collectors, and not the store."""
    unpack("0.3.0", tmp_path)
    with upgraded(tmp_path / "stopped") as cluster:
        (old,) = listed(cluster)
        rehearse(cluster, "first", "second", "third", "fourth")
        time.sleep(1)  # For collectors that would erase it.
        assert listed(cluster)[old] is False
        layercast("report", tmp_path / "new", "--cluster", cluster, "--run", old)
    assert layercast("export", tmp_path / "new") == (tmp_path / "export.csv").read_text()


def test_the_reports_of_a_run_that_an_old_note_calls_collected_outlast_it(tmp_path: Path) -> None:
    """Release 0.4.0 could note a run that was not whole, and its collectors then kept it."""
    unpack("0.4.0", tmp_path)
    run = tmp_path / "run"
    for file in run.glob("outcomes.db*"):
        file.unlink()
    with upgraded(tmp_path / "stopped") as cluster:
        (old,) = listed(cluster)
        rehearse(cluster, "first", "second", "third", "fourth", "fifth")
        assert old not in listed(cluster)
        layercast("report", run, "--cluster", cluster)
    assert layercast("export", run) == (tmp_path / "export.csv").read_text()
