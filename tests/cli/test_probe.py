"""Measuring a venue with `probe`, and planning from its records."""

import math
import random
import signal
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


@pytest.mark.needs(clock=True)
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


@pytest.mark.needs(clock=True)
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
