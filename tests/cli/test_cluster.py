"""A cluster as its operator meets it: health, stopping, hosts that are away, nodes that move."""

import collections
import contextlib
import csv
import io
import json
import os
import re
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from program import Program, write_scenario

pytestmark = pytest.mark.needs(cores=2, faults=True)

STAND = """
name = "Stand"
packet_bytes = 100
budget = 90
[video]
layer_packets = [10, 30]
[[group]]
name = "all"
phones = 120
target_layer = 2
loss = [0.02, 0.10]
"""
BACK_END = {"store": 3, "tower": 2, "collector": 3}


class Pool:
    """A cluster with a pool of hosts, on loopback addresses that are this process's own."""

    def __init__(self, layercast: Program, home: Path) -> None:
        self.layercast, self.home, self.path = layercast, home, home / "cluster"
        self.scenario = write_scenario(home, STAND)
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    @staticmethod
    def address(machine: int) -> str:
        return f"127.{78 + machine}.{os.getpid() // 256 % 256}.{os.getpid() % 250 + 1}"

    def open(self, hosts: int) -> None:
        """Starts all but the hosts."""
        places = (f"--{role}s={','.join(n * [self.address(0)])}" for role, n in BACK_END.items())
        self.layercast("init", self.path, *places, "--host-count", hosts)
        for role, count in BACK_END.items():
            for number in range(count):
                self.start(f"{role}-{number + 1}")

    def start(self, name: str, *options: str, command: tuple[object, ...] = ()) -> None:
        """With options, it has another disk."""
        words = ["node", self.path, name, "--data", self.home / "".join([name, *options]), *options]
        line = [str(word) for word in (*(command or [self.layercast.path]), *words)]
        with (self.home / f"{name}.log").open("a") as log:
            self.nodes[name] = subprocess.Popen(line, stderr=log)

    def kill(self, *names: str) -> None:
        for node in map(self.nodes.pop, names):
            node.kill()
            node.wait()

    def status(self) -> tuple[int, Any]:
        with self.layercast.start("status", self.path, "--json") as status:
            printed = status.communicate()[0]
        return status.returncode, json.loads(printed)

    def await_status(self, wanted: Callable[[Any], Any]) -> Any:
        limit = time.monotonic() + 60
        while not wanted(status := self.status()[1]):
            assert time.monotonic() < limit, status
            time.sleep(0.1)
        return status

    def await_all_ready(self) -> Any:
        return self.await_status(lambda status: all(node["ready"] for node in status["nodes"]))

    def run(self, out: str, *options: object) -> tuple[object, ...]:
        return ("run", self.scenario, "--cluster", self.path, "--out", self.home / out, *options)

    @contextlib.contextmanager
    def on_air(self, out: str, *options: object) -> Iterator[subprocess.Popen[str]]:
        words = self.run(out, "--receivers-per-host=1", "--json", *options)
        with self.layercast.start(*words) as run:
            try:
                assert run.stderr and any(line == "On air.\n" for line in run.stderr)
                yield run
            finally:
                run.kill()

    def phones_by_host(self, out: str, segment: int = 0) -> collections.Counter[str]:
        text = self.layercast("export", self.home / out, "--hosts").stdout
        rows = csv.DictReader(io.StringIO(text))
        return collections.Counter(row["host"] for row in rows if int(row["segment"]) == segment)

    def equals_simulation(self, out: str, *options: object) -> bool:
        self.layercast("simulate", self.scenario, "--out", self.home / "simulated", *options)
        run, simulated = (self.layercast.export(self.home / name) for name in (out, "simulated"))
        return run == simulated


@pytest.fixture
def pool(layercast: Program, tmp_path: Path) -> Iterator[Pool]:
    made = Pool(layercast, tmp_path)
    yield made
    made.kill(*made.nodes)


def metric(status: Any, name: str, metric: str) -> float:
    node = next(node for node in status["nodes"] if node["name"] == name)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{node['address']}:{node['metrics_port']}/metrics") as page:
        return float(re.findall(rf"^layercast_{metric} (.*)", page.read().decode(), re.M)[0])


def test_status_names_what_is_wrong_first(layercast: Program, pool: Pool) -> None:
    pool.open(hosts=1)
    pool.start("host-1")
    well = pool.await_all_ready()
    assert (pool.status()[0], well["run"], len(well["nodes"])) == (0, None, 9)
    assert metric(well, "host-1", "ready") == 1

    pool.kill("tower-2")
    code, status = pool.status()
    assert (code, status["nodes"][0]["name"], status["nodes"][0]["ready"]) == (0, "tower-2", False)

    pool.kill("tower-1")
    printed = layercast("status", pool.path, status=4).stdout
    assert printed.startswith("Not ready: a run needs 1 tower")
    assert metric(well, "host-1", "ready") == 0


def test_a_stopped_run_stays_off_the_air_and_can_be_fetched(layercast: Program, pool: Pool) -> None:
    pool.open(hosts=1)
    pool.start("host-1")
    with pool.on_air("match", "--segments=600") as run:
        aired = pool.await_status(lambda status: status["run"]["segment"] >= 3)["run"]
        assert (aired["name"], aired["segments"]) == ("Stand", 600)
        pool.kill("tower-2")
        assert layercast.json("stop", pool.path) == {"stopped": aired["id"]}
        pool.start("tower-2")
        printed, said = run.communicate()
    assert "The run was stopped." in said and json.loads(printed)["verdict"] == "incomplete"

    assert pool.await_all_ready()["run"] is None
    assert layercast.json("stop", pool.path) == {"stopped": None}
    fetch = layercast("report", pool.home / "fetched", "--cluster", pool.path, status=1)
    assert "left the air before its end" in fetch.stderr
    assert layercast.export(pool.home / "fetched") == layercast.export(pool.home / "match")

    layercast(*pool.run("next", "--segments=1"))
    listed = layercast.json("report", "--cluster", pool.path, "--list")["runs"]
    assert [run["segments"] for run in listed] == [600, 1]


def test_a_run_starts_with_the_hosts_that_are_there(layercast: Program, pool: Pool) -> None:
    pool.open(hosts=20)
    present = [f"host-{number}" for number in range(10, 21)]
    for name in present:
        pool.start(name)
    options = ("--segments=3", "--receivers-per-host=1")
    refusal = layercast(*pool.run("match", *options, "--wait=2"), status=4).stderr
    assert "host-1" in refusal and "--min-hosts" in refusal

    done = layercast(*pool.run("match", *options, "--min-hosts=11", "--json"))
    assert re.search("waiting for .*host-1,", done.stderr)
    assert json.loads(done.stdout)["hosts_left_out"] == [f"host-{n}" for n in range(1, 10)]
    assert sorted(pool.phones_by_host("match")) == present
    assert pool.equals_simulation("match", "--segments=3")
    assert metric(pool.status()[1], "tower-1", "feed_streams") == 8
    source = re.findall("reading from (.*)", (pool.home / "host-20.log").read_text())[-1]
    assert source.startswith("tower")


def test_hosts_of_a_pool_take_turns_if_they_share_a_core(layercast: Program, pool: Pool) -> None:
    own, shared = sorted(os.sched_getaffinity(0))[:2]
    pool.open(hosts=4)
    for number, cpu in enumerate([own, shared, shared, shared], start=1):
        pool.start(f"host-{number}", command=("taskset", "--cpu-list", cpu, layercast.path))
    with pool.on_air("match", "--segments=600"):
        logs = [(pool.home / f"host-{number}.log").read_text() for number in (1, 2, 3, 4)]
    assert [re.findall(r"(\d+) hosts take turns", log) for log in logs] == [[], ["3"], ["3"], ["3"]]


def test_a_host_that_cannot_get_ready_loses_its_phones(layercast: Program, pool: Pool) -> None:
    pool.open(hosts=2)
    pool.start("host-1")
    # A copy of the program finds no program for its receivers.
    pool.start("host-2", command=("env", "PATH=", shutil.copy(layercast.path, pool.home)))
    pool.await_all_ready()
    done = layercast(*pool.run("match", "--segments=2", "--min-hosts=1", "--json"))
    assert "Dealing the phones again, since host-2" in done.stderr
    assert json.loads(done.stdout)["hosts_left_out"] == ["host-2"]
    assert pool.equals_simulation("match", "--segments=2")


@pytest.mark.needs(cores=4, faults=True)  # To commit such short segments takes over two.
def test_the_default_receivers_are_no_more_than_can_restart(layercast: Program, pool: Pool) -> None:
    pool.open(hosts=1)
    pool.start("host-1")
    options = ("--segments=1", "--phones=40", "--set=segment_ms=4", "--best-effort")
    refusal = layercast(*pool.run("match", *options, "--receivers-per-host=40"), status=4)
    assert "host-1 can restart only" in refusal.stderr
    with layercast.start(*pool.run("match", *options)) as run:
        assert "Trying 20." in run.communicate()[1]
    assert pool.phones_by_host("match") == {"host-1": 40}


@pytest.mark.needs(cores=3, faults=True, alone=True)
def test_a_crowd_is_fitted_and_dealt_by_each_hosts_room(layercast: Program, pool: Pool) -> None:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[2:])
    try:
        pool.open(hosts=4)
        for number, cpu in enumerate([cpus[0], cpus[1], cpus[1], cpus[1]], start=1):
            pool.start(f"host-{number}", command=("taskset", "--cpu-list", cpu, layercast.path))
        options = ("--segments=2", "--phones=20000000")
        assert "Use --phones" in layercast(*pool.run("match", *options), status=4).stderr
        with pool.on_air("match", *options, "--fit") as run:
            verdict = json.loads(run.communicate()[0])
    finally:
        os.sched_setaffinity(0, cpus)
    phones = pool.phones_by_host("match")
    assert verdict["unreported"] == 0 and phones.total() == verdict["phones"] < 20_000_000
    assert phones.most_common(1)[0][0] == "host-1" and phones["host-1"] > phones["host-2"] + 1


def test_every_kind_of_node_is_replaced_elsewhere_during_a_run(pool: Pool) -> None:
    pool.open(hosts=1)
    pool.start("host-1")
    with pool.on_air("match", "--segments=30", "--set=plan_ahead=10") as run:
        for number in (1, 2):
            for role in BACK_END:
                pool.kill(f"{role}-{number}")
                pool.start(f"{role}-{number}", f"--address={pool.address(number)}")
            status = pool.await_all_ready()
        assert status["run"]["segment"] < 18, "the last plans were stored before the moves"
        # From here on the run rests on nodes that have moved.
        pool.kill("store-3", "collector-3")
        assert json.loads(run.communicate()[0])["verdict"] == "kept"
    assert pool.equals_simulation("match", "--segments=30")

    pool.kill("store-1", "store-2")
    pool.start("store-3")
    for number in (1, 2):
        pool.start(f"store-{number}", f"--address={pool.address(number)}")
    assert len(pool.layercast.json("report", "--cluster", pool.path, "--list")["runs"]) == 1


@pytest.mark.needs(cores=3, faults=True)
def test_hosts_are_added_to_a_cluster_that_is_on_air(layercast: Program, pool: Pool) -> None:
    """The next run leaves two hosts out, so a new one takes a place above the tenth."""
    pool.open(hosts=2)
    pool.start("host-1")
    pool.start("host-2")
    with pool.on_air("match", "--segments=8") as run:
        assert "host-3 to host-12" in layercast("add-hosts", pool.path, "--count=10").stdout
        for number in range(5, 13):
            pool.start(f"host-{number}")
        pool.await_status(lambda now: sum(node["ready"] for node in now["nodes"]) == 18)
        pool.await_status(lambda now: metric(now, "host-9", "feed_bundles_received_total") > 0)
        assert json.loads(run.communicate()[0])["verdict"] == "kept"
    assert pool.phones_by_host("match") == {"host-1": 60, "host-2": 60}

    layercast(*pool.run("next", "--segments=3", "--receivers-per-host=1", "--min-hosts=10"))
    assert len(pool.phones_by_host("next")) == 10
    assert pool.equals_simulation("next", "--segments=3")


def test_a_host_that_is_added_on_air_stands_in(layercast: Program, pool: Pool) -> None:
    """It is the last one left, so the operator must wait for a host that it never dealt to."""
    pool.open(hosts=2)
    pool.start("host-1")
    pool.start("host-2")
    with pool.on_air("match", "--segments=14", "--stand-ins=always") as run:
        layercast("add-hosts", pool.path, "--count=1")
        pool.start("host-3")
        pool.await_status(lambda now: sum(node["ready"] for node in now["nodes"]) == 11)
        joined = pool.status()[1]["run"]["segment"]
        pool.await_status(lambda now: now["run"]["segment"] >= joined + 2)
        for name in ("host-1", "host-2"):
            pool.nodes[name].terminate()
        assert json.loads(run.communicate()[0])["verdict"] == "kept"
    assert pool.phones_by_host("match") == {"host-1": 60, "host-2": 60}
    assert pool.phones_by_host("match", segment=13) == {"host-3": 120}
    layercast("simulate", pool.scenario, "--out", pool.home / "simulated", "--segments=14")
    both = (layercast.export(pool.home / name) for name in ("match", "simulated"))
    assert len({row["segment"] for row, same in zip(*both, strict=True) if row != same}) <= 2
