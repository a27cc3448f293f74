"""What a cluster keeps of its runs, when it lets one go, and how it is backed up and restored."""

import contextlib
import json
import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from local_cluster import NODES, init_on_loopback
from program import Program, write_scenario

pytestmark = pytest.mark.needs(cores=4, faults=True)

BRIEF = """
budget = 60
packet_bytes = 200
segments = 2
video.layer_packets = [8, 12]
group = [{ name = "all", phones = 40, target_layer = 2, loss = 0.05 }]
"""
PATIENT = "--wait=120"


class Cluster:
    """Nothing here asks for a verdict of `kept`, which a busy machine could spoil."""

    def __init__(self, layercast: Program, home: Path) -> None:
        self.layercast, self.home, self.directory = layercast, home, home / "cluster"
        self.nodes: dict[str, subprocess.Popen[str]] = {}
        init_on_loopback(layercast, self.directory)

    def start(self, *names: str) -> None:
        for name in names:
            words = ("node", self.directory, name, "--data", self.home / name)
            self.nodes[name] = self.layercast.start(*words)

    def stop(self, *names: str) -> None:
        for name in names:
            self.nodes[name].terminate()
        for name in names:
            self.nodes.pop(name).communicate()

    def launch(self, *words: object) -> subprocess.Popen[str]:
        return self.layercast.start(*words, "--cluster", self.directory, "--json")

    def air(self, out: str, *options: object) -> subprocess.Popen[str]:
        scenario = write_scenario(self.home, BRIEF)
        return self.launch("run", scenario, "--out", self.home / out, PATIENT, *options)

    def rehearse(self, *names: str) -> None:
        for name in names:
            assert json.loads(self.air(name).communicate()[0])["unreported"] == 0

    def id_of(self, out: str) -> str:
        return f"{int(json.loads((self.home / out / 'run.json').read_text())['id']):016x}"

    def fetch(self, out: str, *options: object) -> Any:
        return json.loads(self.launch("report", self.home / out, *options).communicate()[0])

    def listed(self) -> dict[str, bool]:
        runs = json.loads(self.launch("report", "--list", PATIENT).communicate()[0])["runs"]
        return {run["id"]: run["collected"] for run in runs}

    def gives_whole(self, out: str) -> bool:
        copy = self.home / "copy"
        shutil.rmtree(copy, ignore_errors=True)
        self.fetch(copy.name, "--run", self.id_of(out), PATIENT)
        return self.layercast.export(copy) == self.layercast.export(self.home / out)


@pytest.fixture
def cluster(layercast: Program, tmp_path: Path) -> Iterator[Cluster]:
    made = Cluster(layercast, tmp_path)
    try:
        made.start(*NODES)
        yield made
    finally:
        made.stop(*made.nodes)


def spoil(database: Path, query: str) -> None:
    """Flips a bit of the bytes that the query selects."""
    with contextlib.closing(sqlite3.connect(database)) as connection:
        (value,) = connection.execute(query).fetchone()
    content = bytearray(database.read_bytes())
    content[content.rindex(value) + len(value) // 2] ^= 1
    database.write_bytes(content)


def test_nodes_are_backed_up_and_restored_as_the_manual_says(cluster: Cluster) -> None:
    def back_up(*names: str) -> None:
        cluster.stop(*names)
        for name in names:
            tar = ("tar", "-C", cluster.home / name, "-cf", cluster.home / f"{name}.tar", ".")
            subprocess.run(tar, check=True)
        cluster.start(*names)

    def restore(*names: str) -> None:
        cluster.stop(*names)
        for name in names:
            shutil.rmtree(cluster.home / name)
            (cluster.home / name).mkdir()
            tar = ("tar", "-C", cluster.home / name, "-xf", cluster.home / f"{name}.tar")
            subprocess.run(tar, check=True)
        cluster.start(*names)

    cluster.rehearse("first")
    back_up(*NODES)
    cluster.rehearse("second")

    restore("store-1", "tower-1", "collector-1", "host-1")
    assert cluster.gives_whole("first") and cluster.gives_whole("second")

    restore(*NODES)
    assert [*cluster.listed()] == [cluster.id_of("first")]
    assert cluster.gives_whole("first")
    cluster.rehearse("third")


def test_a_fetch_mends_a_directory_only_from_a_cluster_that_has_the_run(
    layercast: Program, cluster: Cluster
) -> None:
    cluster.rehearse("run")
    run, lonely = cluster.home / "run", cluster.home / "lonely"
    rows = layercast.export(run)
    spoil(run / "outcomes.db", "SELECT bytes FROM reports WHERE segment = 0xffffffff")
    spoil(run / "outcomes.db", "SELECT bytes FROM reports WHERE segment = 1")
    spoil(run / "plans.db", "SELECT bytes FROM plans WHERE segment = 1")
    shutil.copytree(run, lonely)

    assert cluster.fetch("run", PATIENT)["unreported"] == 0
    assert layercast.export(run) == rows
    layercast("explain", run, "--phone", 0, "--segment", 1)

    cluster.stop(*NODES)
    assert cluster.fetch("lonely", "--wait=1")["exit_status"] == 2
    assert not [*lonely.glob("*.damaged*")]


def test_a_run_that_a_host_still_owes_stays_until_that_is_written_off(cluster: Cluster) -> None:
    with cluster.air("owed", "--segments=1000") as operator:
        assert operator.stderr is not None
        assert any("On air" in line for line in operator.stderr)
        operator.kill()
    owed = cluster.id_of("owed")
    cluster.fetch("owed", "--wait=1")
    assert cluster.listed() == {owed: False}

    cluster.nodes["host-2"].kill()
    cluster.nodes.pop("host-2").communicate()
    following = cluster.air("1", "--min-hosts=1", "--replace")
    assert json.loads(following.communicate()[0])["unreported"] == 0
    shutil.rmtree(cluster.home / "host-2")
    cluster.start("host-2")
    cluster.fetch("owed", "--wait=10")
    assert cluster.listed()[owed]
    cluster.rehearse("2", "3", "4", "5")
    assert [*cluster.listed()] == [*map(cluster.id_of, ("owed", "2", "3", "4", "5"))]

    cluster.fetch("owed", "--wait=10", "--write-off=host-1", "--write-off=host-2")
    assert [*cluster.listed()] == [*map(cluster.id_of, ("owed", "2", "3", "4", "5"))]
    assert cluster.gives_whole("2")
    cluster.rehearse("6", "7", "8", "9")
    assert [*cluster.listed()] == [*map(cluster.id_of, "6789")]
