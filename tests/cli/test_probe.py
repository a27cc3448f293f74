"""Measuring a venue with `probe`, and planning from its records."""

import math
import os
import random
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from program import Program, write_scenario
from studio import Studio, wait_for

CELL = """
budget = 600
[video]
layer_kbps = [1000]
[[group]]
name = "stand"
phones = 100
target_layer = 1
"""


@pytest.mark.needs(faults=True)
def test_a_record_has_the_losses_of_the_way_and_none_after_the_probe_ends(
    layercast: Program, studio: Studio, tmp_path: Path
) -> None:
    record, url = tmp_path / "seat.probe", f"udp://127.0.0.1:{studio.port}"
    recorder = studio.start("probe", "record", url, "--out", record)
    assert recorder.stderr and "Recording" in recorder.stderr.readline()
    sender = studio.start("probe", "send", studio.to, "--interval-ms", 10)
    heard = iter(range(10**9))
    with studio.relaying(lambda: next(heard) % 4 == 1):
        wait_for(lambda: record.read_text().count("heard") > 100)
        sender.send_signal(signal.SIGINT)
        assert sender.wait(timeout=120) == 0 and recorder.wait(timeout=120) == 0

    fit = layercast.json("fit", record)
    assert fit["trace"]["packets"] > 100 and 0.15 < fit["trace"]["mean_loss"] < 0.6
    assert fit["replay_line"] == f'trace = {{ file = "{record}" }}'
    refusals: list[tuple[list[object], str]] = [
        (["probe", "record", url, "--out", record], "left alone"),
        (["probe", "record", url], "needs --out"),
        (["probe", "send", url, "--bytes", 70000], "MTU"),
        (["probe", "send", url, "--interval-ms", 0], "from 0.1"),
        (["probe", "play", url], "send or record"),
        (["fit", record, "--format=received-seq", "--interval-ms=10"], "give the file alone"),
    ]
    for words, cure in refusals:
        assert cure in layercast(*words, status=2).stderr
    layercast("probe", "record", url, "--out", tmp_path / "deaf.probe", "--seconds=0.1", status=1)


TWO_LINKS = """
for name in all default; do
  echo 0 > /proc/sys/net/ipv4/conf/$name/rp_filter
  echo 1 > /proc/sys/net/ipv4/conf/$name/accept_local
  echo 0 > /proc/sys/net/ipv6/conf/$name/accept_dad
done
ip link add air type veth peer name wlan0
ip link add wire type veth peer name eth0
number=1
for name in wire eth0 air wlan0; do
  ip address add 10.9.$((number++)).1/24 dev $name
  ip link set $name up
done
await() { until eval "$1"; do sleep 0.05; done; }
await '(( $(ip -6 address show scope link -tentative | grep -c inet6) == 4 ))'
ip route add 239.0.0.0/8 dev wlan0
record() { "$0" probe record "${@:2}" --out $1 2> $1.log & await "grep -qs Recording $1.log"; }
"""


def on_two_links(layercast: Program, folder: Path, script: str) -> None:
    """What is sent on `air` comes in on wlan0, and what is sent on `wire` on eth0."""
    if subprocess.run(["unshare", "-rn", "true"]).returncode != 0:
        pytest.skip("needs a network namespace")
    words = ["unshare", "-rn", "bash", "-ec", TWO_LINKS + script, str(layercast.path.resolve())]
    subprocess.run(["timeout", "300", *words], cwd=folder, check=True)


@pytest.mark.parametrize(
    "group, on_wlan0, on_eth0",
    [
        ("239.1.1.1:5004", "239.1.1.1:5004 --interface wlan0", "239.1.1.1:5004 --interface eth0"),
        ("239.1.1.1:5004", "239.1.1.1:5004", "239.1.1.1:5004?localaddr=10.9.2.1"),
        ("[ff15::9]:5004", "[ff15::9]:5004 --interface wlan0", "[ff15::9]:5004 --interface eth0"),
        ("[ff02::9]:5004", "[ff02::9%wlan0]:5004", "[ff02::9%eth0]:5004"),
    ],
    ids=["named", "by-route", "ipv6", "zone"],
)
@pytest.mark.parametrize("sent_on, heard_on", [("air", "wlan0"), ("wire", "eth0")])
def test_a_seat_hears_only_its_own_interface(
    layercast: Program,
    tmp_path: Path,
    group: str,
    on_wlan0: str,
    on_eth0: str,
    sent_on: str,
    heard_on: str,
) -> None:
    script = f"""record wlan0 udp://{on_wlan0}
        record eth0 udp://{on_eth0}
        "$0" probe send udp://{group} --interface {sent_on} &
        await 'grep -q heard {heard_on}'
        kill $(jobs -p); wait"""
    on_two_links(layercast, tmp_path, script)
    heard = [name for name in ("wlan0", "eth0") if "heard" in (tmp_path / name).read_text()]
    assert heard == [heard_on]


@pytest.mark.needs(faults=True)
def test_what_the_senders_link_refuses_is_lost(layercast: Program, tmp_path: Path) -> None:
    script = """record seat udp://239.1.1.1:5004
        "$0" probe send udp://239.1.1.1:5004 --interface air 2> sender.log &
        await 'grep -q heard seat'
        ip link set air down
        await 'grep -q "does not take" sender.log'
        sleep 2
        before=$(grep -c heard seat)
        ip link set air up
        await '(( $(grep -c heard seat) > before ))'
        kill $(jobs -p); wait"""
    on_two_links(layercast, tmp_path, script)
    assert layercast.json("fit", tmp_path / "seat")["trace"]["longest_outage_ms"] > 500


def test_a_plan_from_records_is_within_a_tenth_of_one_from_the_true_channel(
    layercast: Program, tmp_path: Path
) -> None:
    loss, fade_ms, interval_ms = 0.2, 40, 5
    memory = math.exp(-interval_ms / (fade_ms * (1 - loss)))
    for seat in range(2):
        chance, is_faded = random.Random(seat), False
        lines = ["layercast-probe 1", f"probe 7 {interval_ms * 10**6} 0"]
        for turn in range(600_000 // interval_ms):
            is_faded = chance.random() < loss + (is_faded - loss) * memory
            lines += [] if is_faded else [f"heard {1000 * interval_ms * turn} {turn} {turn}"]
        (tmp_path / f"seat-{seat}.probe").write_text("\n".join([*lines, "until 600000000\n"]))

    true, measured = (
        layercast.json("plan", write_scenario(tmp_path, CELL + channel))["min_budget"]
        for channel in (f"loss = {loss}\nburst_ms = {fade_ms}", 'trace = { file = "seat-*.probe" }')
    )
    assert measured == pytest.approx(true, rel=0.1)


def held_until_beacon(sent_ms: float) -> float:
    """When an access point passes it on."""
    return math.ceil(sent_ms / 204.8) * 204.8


def write_walk(folder: Path, form: str) -> str:
    """Every 2 s it has an outage of 200 ms. Returns the keys of its trace."""
    heard = [(turn, 5 * turn) for turn in range(12_000) if turn % 400 < 360]
    lines, keys = ["layercast-probe 1", "probe 7 5000000 0"], ""
    if form == "record":
        lines += [f"heard {1000 * held_until_beacon(ms):.0f} {at} {at}" for at, ms in heard]
    else:
        keys = ', format = "received-seq", column = "seq", interval_ms = 5, sent = 12000'
        lines = ["seq,delay_ms"]
        lines += [f"{at},{3 + held_until_beacon(ms) - ms:.1f}" for at, ms in heard]
    (folder / "walk").write_text("\n".join([*lines, ""]))
    return f'trace = {{ file = "walk"{keys} }}'


@pytest.mark.parametrize("form", ["record", "table"])
def test_every_packet_that_a_plan_counts_on_comes_before_the_deadline(
    layercast: Program, tmp_path: Path, form: str
) -> None:
    scenario = write_scenario(tmp_path, CELL + write_walk(tmp_path, form))
    budget = f"--set=budget={layercast.json('plan', scenario)['min_budget']}"
    assert layercast.json("plan", scenario, budget)["spread_ms"] <= 1000 - 205 - 50
    layercast("simulate", scenario, budget, "--segments=3", "--out", tmp_path / "run")
    assert layercast.json("report", tmp_path / "run")["verdict"] == "kept"

    # Without time for the beacon, about half of what comes is of no use.
    for setting in "spread_ms=850", "deadline_ms=140":
        done = layercast("plan", scenario, "--set=budget=220", "--set", setting, status=3)
        assert "came later count as lost" in done.stderr


def test_the_model_of_fit_has_the_delay_too(layercast: Program, tmp_path: Path) -> None:
    write_walk(tmp_path, "record")
    fit = layercast.json("fit", tmp_path / "walk")
    assert fit["held_ms"] == 210 and fit["trace"]["mean_loss"] == pytest.approx(0.1, abs=0.01)
    scenario = write_scenario(tmp_path, CELL + fit["model_lines"])
    assert layercast.json("plan", scenario)["spread_ms"] <= 1000 - 210 - 50
    assert "lower spread_ms" in layercast("plan", scenario, "--set=spread_ms=900", status=2).stderr


def test_one_slow_packet_does_not_shorten_the_spread(layercast: Program, tmp_path: Path) -> None:
    lines = ["layercast-probe 1", "probe 7 5000000 0"]
    lines += [f"heard {5000 * at + 450_000 * (at == 900)} {at} {at}" for at in range(6000)]
    (tmp_path / "walk").write_text("\n".join([*lines, ""]))
    fit = layercast.json("fit", tmp_path / "walk")
    assert fit["held_ms"] == 0 and fit["trace"]["mean_loss"] == pytest.approx(1 / 6000)


def test_captures_are_not_held_in_memory_together(layercast: Program, tmp_path: Path) -> None:
    parts = [struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)]
    ip = struct.pack(">5I4H", 0x45000000, 0, 0x01110000, 0x0A000001, 0xEF010101, 1, 5004, 0, 0)
    for turn in range(400):
        frame = (ip + b"LCPROBE1" + struct.pack(">5Q", 7, 10**9, 0, turn, turn)).ljust(50_000)
        parts += struct.pack("<4I", turn, 0, len(frame), len(frame)), frame
    capture = tmp_path / "seat.pcap"
    capture.write_bytes(b"".join(parts))

    for seat in range(60):
        os.link(capture, tmp_path / f"seat-{seat}.pcap")
    fit = layercast.start("fit", *tmp_path.glob("seat-*.pcap"), "--json")
    assert fit.stdout and fit.stdout.read().count('"source"') == 61
    assert os.wait4(fit.pid, 0)[2].ru_maxrss < 800_000  # In kB. The files have 1,200,000.
