"""`run`, `node` and `init`, as a user types them."""

import contextlib
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from subprocess import CompletedProcess, Popen
from typing import Any, NamedTuple

import pytest

from local_cluster import init_on_loopback, running_nodes, slow_ports
from program import Program, write_scenario

pytestmark = pytest.mark.needs(cores=4, faults=True)

PATIENCE_S = 120

SMALL_STAND = """
segments = 5
segment_ms = 1000
deadline_ms = 2000
budget = 150
packet_bytes = 200

[video]
layer_packets = [10, 30]
variation = 0.2

[[group]]
name = "front"
phones = 150
target_layer = 2
loss = [0.05, 0.2]
burst_ms = 20

[[group]]
name = "back"
phones = 50
target_layer = 1
loss = [0.3, 0.55]
"""


@pytest.fixture
def stand(tmp_path: Path) -> Path:
    return write_scenario(tmp_path, SMALL_STAND)


@contextlib.contextmanager
def started(layercast: Program, *words: object) -> Iterator[Popen[str]]:
    with layercast.start(*words) as process:
        try:
            yield process
        finally:
            process.kill()


def eventually(look: Callable[[], object]) -> None:
    limit = time.monotonic() + PATIENCE_S
    while not look():
        assert time.monotonic() < limit
        time.sleep(0.02)


def nodes_on_air(out: Path) -> dict[str, Any]:
    eventually((out / "nodes.json").exists)
    return {node["name"]: node for node in json.loads((out / "nodes.json").read_text())}


def total_of(node: dict[str, Any], counters: str) -> float:
    """The sum of the node's counters whose names match."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = direct.open(f"http://{node['address']}:{node['metrics_port']}/metrics").read().decode()
    return sum(map(float, re.findall(rf"^layercast_{counters}_total\S* (\S+)", page, re.M)))


def await_the_middle_of_segment_1(out: Path) -> None:
    """A tower works 2 s ahead of the air, at 150 slots a second."""
    tower = nodes_on_air(out)["tower-2"]
    eventually(lambda: total_of(tower, r"tower_slots_\w+") >= (1.5 + 2) * 150)


class Process(NamedTuple):
    pid: int
    parent: int
    group: int
    session: int


def living_processes() -> Iterator[Process]:
    # A glob would raise for a process that ends while it is listed.
    for stat in [Path("/proc", name, "stat") for name in os.listdir("/proc") if name.isdigit()]:
        with contextlib.suppress(OSError):
            state, *family = stat.read_text().rsplit(")", 1)[1].split()[:4]
            if state != "Z":
                yield Process(int(stat.parent.name), *map(int, family))


def families_of(nodes: dict[str, Any]) -> list[int]:
    leaders = {node["pid"] for node in nodes.values()}
    return [process.pid for process in living_processes() if process.group in leaders]


def simulated(layercast: Program, scenario: Path, *options: object) -> list[dict[str, str]]:
    out = scenario.parent / f"simulated{len(options)}"
    layercast("simulate", scenario, "--out", out, *options)
    return layercast.export(out)


# The one rehearsal of `make test`.
@pytest.mark.needs(cores=4, clock=True)
def test_a_run_equals_the_simulation_although_a_tower_is_killed(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    out = tmp_path / "run"
    with started(layercast, "run", stand, "--out", out, "--json") as run:
        nodes = nodes_on_air(out)
        await_the_middle_of_segment_1(out)
        os.kill(nodes["tower-1"]["pid"], signal.SIGKILL)
        eventually(lambda: nodes_on_air(out)["tower-1"]["pid"] != nodes["tower-1"]["pid"])
        verdict = json.loads(run.communicate(timeout=PATIENCE_S)[0])

    assert (run.returncode, verdict["verdict"], verdict["restarts"]) == (0, "kept", 1)
    assert sorted(node["role"] for node in nodes.values()) == (
        3 * ["collector"] + 2 * ["host"] + 3 * ["store"] + 2 * ["tower"]
    )
    assert all(Path(node["data_dir"]).is_relative_to(out) for node in nodes.values())
    assert layercast.export(out) == simulated(layercast, stand)
    assert families_of(nodes) == []

    before = (out / "run.json").read_bytes()
    layercast("run", stand, "--out", out, status=2)
    assert (out / "run.json").read_bytes() == before


def test_a_run_with_the_longest_spread_equals_the_simulation_where_it_is_in_time(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    out, spread = tmp_path / "run", ("--set", "spread_ms=1950")
    with started(layercast, "run", stand, "--out", out, "--force", *spread) as run:
        run.communicate(timeout=PATIENCE_S)
    pairs = zip(layercast.export(out), simulated(layercast, stand, *spread), strict=True)
    in_time = [(real, ideal) for real, ideal in pairs if real["cause"] != "missed"]
    assert in_time and all(real == ideal for real, ideal in in_time)


def test_a_phone_that_outlasts_the_margin_is_refused_or_missed_though_cores_are_idle(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    """Each phone has 600 MB to multiply and add, in 1 ms."""
    dear = ("coding.scheme=plain", "video.layer_packets=[700, 1]", "video.variation=0")
    stream = ("packet_bytes=1200", "budget=1800", "group.*.loss=0.1")
    settings = [f"--set={each}" for each in (*dear, *stream, "deadline_ms=1", "spread_ms=0")]
    words = ("run", stand, "--out", tmp_path / "run", "--phones=4", "--segments=2", *settings)
    assert "one phone takes" in layercast(*words, status=4).stderr
    layercast(*words, "--force", status=1)
    rows = layercast.export(tmp_path / "run")
    assert {(row["layer"], row["cause"]) for row in rows} == {("0", "missed")}


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGHUP, signal.SIGKILL])
def test_a_run_that_is_ended_early_leaves_no_process(
    layercast: Program, stand: Path, tmp_path: Path, ending: signal.Signals
) -> None:
    out = tmp_path / "run"
    with started(layercast, "run", stand, "--out", out, "--segments", 1000) as run:
        nodes = nodes_on_air(out)
        assert len(families_of(nodes)) > len(nodes)
        run.send_signal(ending)
        assert run.wait(PATIENCE_S) == (-ending if ending == signal.SIGKILL else 1)
    eventually(lambda: families_of(nodes) == [])
    assert layercast.json("report", out, status=1)["verdict"] == "incomplete"


def test_a_run_whose_terminal_hangs_up_still_writes_its_page(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    out = tmp_path / "run"
    window, terminal = os.openpty()
    words = [str(word) for word in (layercast.path, "run", stand, "--out", out, "--segments", 1000)]
    with Popen(
        ["setsid", "--ctty", *words], stdin=terminal, stdout=terminal, stderr=terminal
    ) as run:
        os.close(terminal)
        nodes_on_air(out)
        os.close(window)
        assert run.wait(PATIENCE_S) == 1
    assert (out / "report.html").exists()


def test_a_run_shows_itself_live_and_every_node_offers_metrics(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    out = tmp_path / "run"
    with started(layercast, "run", stand, "--out", out, "--segments", 1000) as run:
        assert run.stderr
        url = next(found[0] for line in run.stderr if (found := re.search(r"http://\S+", line)))
        metrics = [
            f"http://127.0.0.1:{node['metrics_port']}/metrics"
            for node in nodes_on_air(out).values()
        ]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        assert b"<html" in direct.open(url).read()
        for page in metrics:
            assert b"layercast_cpu_seconds_total" in direct.open(page).read()


def test_a_scenarios_faults_strike_and_stand_in_the_verdict(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    stand.write_text(
        SMALL_STAND
        + '[[fault]]\nat_s = 1.5\naction = "kill"\nnode = "host-3"\nfor_s = 1\n'
        + '[[fault]]\nat_s = 1.5\naction = "pause"\nnode = "host-2"\nfor_s = 2\n'
        + '[[fault]]\nat_s = 0.5\naction = "cut"\nnode = "tower-2"\nfor_s = 3\n'
    )
    verdict = layercast.json("run", stand, "--out", tmp_path / "run")
    assert verdict["verdict"] == "kept"
    assert set(verdict["absences"]) == {"down", "paused"}
    assert len(verdict["events"]) == 3
    # The faults cost only absences, so the replays bring each group to its simulated share.
    simulated = layercast.json("simulate", stand, "--out", tmp_path / "simulation")
    assert verdict["needs_excuses"] and not simulated["needs_excuses"]
    assert [group["replayed_share"] for group in verdict["groups"]] == [
        group["share"] for group in simulated["groups"]
    ]
    assert "With replays" in layercast("report", tmp_path / "run").stdout

    refusal = layercast("run", stand, "--out", tmp_path / "other", "--hosts", 2, status=2)
    assert "host-3" in refusal.stderr
    assert not (tmp_path / "other").exists()


def test_the_first_segment_was_on_air_although_no_host_lived_to_report_it(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    stand.write_text(SMALL_STAND + '[[fault]]\nat_s = 0.1\naction = "restart"\nnode = "host-1"\n')
    verdict = layercast.json("run", stand, "--out", tmp_path / "run", "--hosts", 1)
    assert verdict["verdict"] == "kept" and set(verdict["absences"]) == {"down"}


def test_a_run_says_at_once_that_it_is_off_air_and_why(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    outage = '[[fault]]\nat_s = 0.1\naction = "pause"\nnode = "store-{}"\nfor_s = 6\n'
    stand.write_text(SMALL_STAND + outage.format(1) + outage.format(2))
    words = ("--out", tmp_path / "run", "--segments", 1000, "--set", "plan_ahead=1")
    with started(layercast, "run", stand, *words) as run:
        assert run.stderr
        news = (line for line in run.stderr if " air " in line and "from segment" in line)
        assert re.match(r"Off air from segment 3: tower-1 waits for the store", next(news))
        assert next(news).startswith("On air again from segment")


def test_a_load_past_the_machine_is_refused_with_a_crowd_that_fits(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    def on_one_core() -> None:
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])

    out = tmp_path / "run"
    refusal = layercast(
        "run", stand, "--out", out, "--phones", 20_000_000, preexec_fn=on_one_core, status=4
    )
    assert 0 < int(re.findall(r"--phones (\d+)", refusal.stderr)[0]) < 20_000_000
    assert not out.exists()


# The disk is a tmpfs of that size, in namespaces of the test's own.
FILL_THE_DISK = """
mount -t tmpfs -o size=$1 disk "$2" || exit 77
"$3" run "$4" --out "$2/run" --segments 1000 &
while kill -0 $! 2>/dev/null && ! test -e "$2/run/nodes.json"; do sleep 0.1; done
cat /dev/zero > "$2/ballast" 2>/dev/null
wait $!
"""


@pytest.mark.parametrize("size", ["100m", "600m"])
def test_a_disk_that_is_too_small_or_fills_on_air_is_named(
    layercast: Program, stand: Path, tmp_path: Path, size: str
) -> None:
    disk = tmp_path / "disk"
    disk.mkdir()
    isolated = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*isolated, "true"]).returncode != 0:
        pytest.skip("this machine allows no user namespaces")
    words = ["sh", "-c", FILL_THE_DISK, "sh", size, *map(str, (disk, layercast.path, stand))]
    done = subprocess.run(isolated + words, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 4, done.stderr
    assert str(disk) in done.stderr.splitlines()[-1]
    assert ("On air." in done.stderr) == (size == "600m")


def test_a_run_ends_before_its_last_deadline_if_all_is_in(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    distant = ("--set", "deadline_ms=600000", "--set", "spread_ms=0", "--segments", 1)
    with started(layercast, "run", stand, "--out", tmp_path / "run", *distant) as run:
        assert run.wait(PATIENCE_S) == 0


def test_a_budget_that_is_too_small_starts_nothing(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    refusal = layercast.json(
        "run", stand, "--out", tmp_path / "run", "--set", "budget=50", status=3
    )
    assert refusal["feasible"] is False
    assert not (tmp_path / "run").exists()


def rehearse_within(
    layercast: Program, limit: tuple[int, int], *words: object, status: int
) -> list[str]:
    """The lines of a run's standard error, under a resource limit. No process may outlive it."""
    kind, most = limit

    def confine() -> None:
        os.setsid()
        resource.setrlimit(kind, (most, most))

    with layercast.start("run", *words, "--force", preexec_fn=confine) as run:
        told = run.communicate(timeout=PATIENCE_S)[1]
    assert run.returncode == status, told
    assert [process for process in living_processes() if process.session == run.pid] == []
    return told.splitlines()


def test_descriptors_limit_the_nodes_but_not_the_receivers(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    out = tmp_path / "run"
    crowd = (stand, "--out", out, "--phones", 400, "--hosts", 1, "--receivers-per-host", 400)

    told = rehearse_within(layercast, (resource.RLIMIT_NOFILE, 64), *crowd, status=4)
    assert "ulimit -n" in told[-1]
    assert not out.exists()

    rehearse_within(layercast, (resource.RLIMIT_NOFILE, 300), *crowd, status=0)
    assert layercast.export(out) == simulated(layercast, stand, "--phones", 400)


def test_segments_that_outrun_the_store_are_refused_by_run_alone(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    hurried = (stand, "--set", "segment_ms=1", "--segments", 30, "--set", "video.variation=0")
    refusal = layercast("run", *hurried, "--out", tmp_path / "run", status=4)
    assert "plan_ahead" in refusal.stderr
    assert not (tmp_path / "run").exists()
    layercast("plan", *hurried, "--best-effort")


# The limit on a file's size holds for shared memory too.
@pytest.mark.parametrize(("megabytes", "named"), [(100, "shared memory"), (1, "etcd")])
def test_a_node_that_cannot_start_is_named_before_air_time(
    layercast: Program, stand: Path, tmp_path: Path, megabytes: int, named: str
) -> None:
    large_ring = ("--set", "packet_bytes=16000", "--set", "budget=3000")
    limit = (resource.RLIMIT_FSIZE, megabytes << 20)
    told = rehearse_within(
        layercast, limit, stand, "--out", tmp_path / "run", *large_ring, status=4
    )
    assert named in told[-1]
    assert "On air." not in told


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_a_host_that_is_ended_from_outside_is_down(
    layercast: Program, stand: Path, tmp_path: Path, ending: signal.Signals
) -> None:
    out = tmp_path / "run"
    with started(layercast, "run", stand, "--out", out, "--json") as run:
        host = nodes_on_air(out)["host-1"]
        await_the_middle_of_segment_1(out)
        os.kill(host["pid"], ending)
        verdict = json.loads(run.communicate(timeout=PATIENCE_S)[0])

    assert (verdict["verdict"], list(verdict["absences"])) == ("kept", ["down"])
    assert "failed" not in verdict["causes"]


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="one core cannot be split")
def test_hosts_keep_off_the_cores_on_which_the_back_end_restarts(
    layercast: Program, stand: Path, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    out = tmp_path / "run"
    fault = "fault=[{at_s=1,action='restart',node='collector-1'}]"
    words = ("--phones", 200_000, "--force", "--set", fault, "--segments", 2)
    all_cores = os.sched_getaffinity(0)
    two_cores = set(sorted(all_cores)[-2:])
    os.sched_setaffinity(0, two_cores)
    request.addfinalizer(lambda: os.sched_setaffinity(0, all_cores))
    with started(layercast, "run", stand, "--out", out, *words) as run:
        nodes = nodes_on_air(out)
        hosts = os.sched_getaffinity(nodes["host-1"]["pid"])
        back_end = os.sched_getaffinity(nodes["store-1"]["pid"])
        run.communicate(timeout=PATIENCE_S)
    assert not hosts & back_end
    assert hosts | back_end == two_cores


def test_receivers_killed_as_soon_as_they_restart_stand_in_the_verdict(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    out = tmp_path / "run"
    with started(layercast, "run", stand, "--out", out, "--json") as run:
        host = nodes_on_air(out)["host-1"]["pid"]
        end = time.monotonic() + 3
        while time.monotonic() < end:
            for process in living_processes():
                if process.parent == host:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(process.pid, signal.SIGKILL)
        verdict = json.loads(run.communicate(timeout=PATIENCE_S)[0])

    absent = [row for row in layercast.export(out) if row["absent"]]
    assert {(row["absent"], int(row["phone"]) % 2) for row in absent} == {("down", 0)}
    assert verdict["absent_share"] == pytest.approx(len(absent) / 1000)
    assert verdict["restarts"] == verdict["receiver_restarts"] > 1


def test_reports_that_went_with_a_disk_are_given_up_and_can_be_written_off(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    out = tmp_path / "run"
    with started(layercast, "run", stand, "--out", out, "--wait", 86_400, "--json") as run:
        host = nodes_on_air(out)["host-1"]
        await_the_middle_of_segment_1(out)
        os.kill(host["pid"], signal.SIGSTOP)
        shutil.rmtree(host["data_dir"])
        os.kill(host["pid"], signal.SIGKILL)
        verdict = json.loads(run.communicate(timeout=PATIENCE_S)[0])

    assert (run.returncode, verdict["verdict"]) == (1, "incomplete")
    settled = layercast.json("report", out, "--write-off", "host-1", status=1)
    assert (settled["verdict"], settled["written_off"]) == ("broken", verdict["unreported"])


def test_a_cluster_serves_one_run_after_another(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    cluster = tmp_path / "cluster"
    init_on_loopback(layercast, cluster)

    def rehearse(out: str, *options: object, status: int = 0) -> CompletedProcess[str]:
        words = ("--cluster", cluster, "--out", tmp_path / out, "--receivers-per-host", 2)
        return layercast("run", stand, *words, *options, status=status)

    assert "out of reach" in rehearse("early", "--wait", 1, status=4).stderr

    with running_nodes(layercast, cluster):
        rehearse("first")
        assert layercast.export(tmp_path / "first") == simulated(layercast, stand)

        stand.write_text(
            SMALL_STAND + '[[fault]]\nat_s = 1\naction = "restart"\nnode = "tower-1"\n'
        )
        assert json.loads(rehearse("second", "--seed", 9, "--json").stdout)["restarts"] == 1
        assert layercast.export(tmp_path / "second") == simulated(layercast, stand, "--seed", 9)

    layercast("node", cluster, "host-9", "--data", tmp_path / "none", status=2)


def test_runs_whose_operator_is_lost_with_its_disk_are_fetched_from_the_cluster(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    cluster, lost = tmp_path / "cluster", tmp_path / "lost"
    init_on_loopback(layercast, cluster)

    def lose_operator(*options: object) -> tuple[int, dict[str, Any]]:
        words = ("--cluster", cluster, "--out", lost, "--receivers-per-host", 2, *options)
        with started(layercast, "run", stand, *words):
            nodes = nodes_on_air(lost)
        run = int(json.loads((lost / "run.json").read_text())["id"])
        shutil.rmtree(lost)
        return run, nodes

    def fetch(out: str, *options: object, status: int = 0) -> Any:
        words = (tmp_path / out, "--cluster", cluster, *options)
        return layercast.json("report", *words, status=status)

    def listed() -> list[tuple[int, bool]]:
        runs = layercast.json("report", "--cluster", cluster, "--list")["runs"]
        return [(int(run["id"], 16), run["collected"]) for run in runs]

    with running_nodes(layercast, cluster):
        assert "nor does the cluster" in fetch("none", status=2)["error"]
        first, nodes = lose_operator("--segments", 1000, "--seed", 9)
        hosts = [node for node in nodes.values() if node["role"] == "host"]
        eventually(lambda: all(total_of(host, "host_batches") > 0 for host in hosts))
        second, _ = lose_operator("--replace")
        assert listed() == [(first, False), (second, False)]

        assert fetch("second")["verdict"] == "kept"
        assert layercast.export(tmp_path / "second") == simulated(layercast, stand)
        assert fetch("first", "--run", first, "--wait", 2, status=1)["verdict"] == "incomplete"
        layercast("explain", tmp_path / "first", "--phone", 0, "--segment", 0)
        assert listed() == [(first, True), (second, True)]

        assert fetch("again", "--run", f"{second:016x}")["verdict"] == "kept"
        assert "name a new directory" in fetch("again", "--run", first, status=2)["error"]
        assert "--list" in fetch("none", "--run", 1, status=2)["error"]
        assert not (tmp_path / "none").exists()


def test_large_settings_are_published_over_a_slow_link(
    layercast: Program, stand: Path, tmp_path: Path
) -> None:
    # The settings hold this trace, which no compression brings under 190 kB: 4 s of the link.
    flags = random.Random(1).choices("01", k=1_500_000)
    (tmp_path / "noise.txt").write_text("\n".join(flags))
    stand.write_text(
        SMALL_STAND
        + '[[event]]\nat_s = 0\nfor_s = 0.01\ngroup = "back"\n'
        + 'trace = { file = "noise.txt", format = "1-is-lost", interval_ms = 1 }\n'
    )
    cluster, afar = tmp_path / "cluster", tmp_path / "afar"
    here = init_on_loopback(layercast, cluster)
    shutil.copytree(cluster, afar)
    layout = (afar / "cluster.toml").read_text()
    (afar / "cluster.toml").write_text(re.sub(r"port = 74(00|05|10)", r"port = 75\1", layout))

    with running_nodes(layercast, cluster), slow_ports(here, range(7400, 7415), 100, 64_000):
        words = ("--cluster", afar, "--out", tmp_path / "run", "--receivers-per-host", 2)
        assert layercast.json("run", stand, *words, "--segments", 1)["verdict"] == "kept"
