"""Fast streams, and slow or distant links."""

import os
import random
import socket
import subprocess
import threading
import time

from cases.harness.case import (
    BUG,
    CONTROL,
    KESTREL,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    write,
)
from cases.harness.cluster import behind_link
from cases.harness.commands import harm, rows, summary
from cases.harness.lab import LabCluster
from cases.harness.runs import STAND, Run
from cases.harness.schedule import rehearse
from cases.harness.slow_way import SlowWay
from cases.marks import fault_case
from promises.lab.conditions import Conditions
from promises.lab.network import HUB


@fault_case("C16", cores=6)
def test_a_fast_distant_stream_catches_up():
    """A fast stream, and hosts 40 ms away. A cut of 1.2 s, or a restart, must leave no present
    phone without slots.

    The bug turns on the bytes of the stream in a round trip. A machine of few cores cannot
    carry the fast stream, so there it is slower by a third, and the hosts are half as far away
    again.
    """
    FARTHER = 1 if len(os.sched_getaffinity(0)) >= 6 else 1.5
    SCENARIO = """
packet_bytes = {}
budget = 800
spread_ms = 0
[video]
layer_packets = [48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48]
[coding]
scheme = "systematic"
packets = 50
[[group]]
name = "stand"
phones = 4
target_layer = 16
loss = 0.0001
"""

    def lacking(packet_bytes):
        """The segments in which the present phones of each host lacked slots."""
        _, found = rehearse(
            [(["host-1"], "cut", 2.9, 4.1), (["host-1"], "kill", 9.0, 9.2)],
            2,
            15,
            network={"delay_ms": 40 * FARTHER, "only_for_hosts": True},
            scenario=write(f"{packet_bytes}.toml", SCENARIO.format(packet_bytes)),
            receivers=1,
            options=["--best-effort"],
        )
        dry = [
            row for row in found if not row.absent and row.cause in ("feed", "off_air", "in_doubt")
        ]
        return [sorted({row.segment for row in dry if row.phone % 2 == host}) for host in (0, 1)]

    fast, slow = lacking(int(16000 / FARTHER)), lacking(1000)
    finish(
        UNSURE if any(slow) or fast[1] else BUG if fast[0] else RIGHT,
        (
            f"segments in which host-1 and host-2 were present and lacked slots: {slow} at 0.8"
            f" MB/s, {fast} at {13 / FARTHER:.0f} MB/s"
        ),
    )


@fault_case("H16")
def test_large_settings_reach_a_host():
    """1 MB of settings must reach a host whose link carries 16 times the stream."""
    TRACE = 'trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 1 }'

    enter_namespaces()
    draw = random.Random(1).random
    write("walk.txt", (int(draw() < 0.05) for _ in range(4_000_000)))
    cluster = behind_link(1, "10mbit")
    run = cluster.run(
        "run",
        "--receivers-per-host",
        1,
        "--wait",
        30,
        scenario="segments = 4\n" + STAND.replace("loss = [0.02, 0.10]", TRACE),
    )
    aired = run.goes_on_air(100)
    run.wait()
    stuck = "host-1 is not ready" in run.said
    finish(
        RIGHT if aired else BUG if stuck else UNSURE,
        "on air" if aired else run.said.splitlines()[-1],
    )


@fault_case("H6")
def test_a_short_cut_costs_nothing_with_names_in_dns():
    """A cut of 1 s must change no outcome, also where the other nodes are known by a name in
    DNS.

    All of it, the name server too, runs in namespaces of this script's own.
    """

    def serve_names(server):
        """Every name has the address 198.18.0.1, and no other."""
        while True:
            query, asker = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            wants_a = question[-4:-2] == b"\0\1"
            record = b"\xc0\x0c\0\1\0\1\0\0\1\0\0\4" + socket.inet_aton("198.18.0.1")
            head = query[:2] + b"\x85\x80\0\1\0" + bytes([wants_a]) + bytes(4)
            server.sendto(head + question + record * wants_a, asker)

    def cut_for(seconds):
        rules = """add table ip cut
        add chain ip cut in { type filter hook input priority 0; }
        add chain ip cut out { type filter hook output priority 0; }
        add rule ip cut in ip saddr 198.18.0.2 drop
        add rule ip cut out ip daddr 198.18.0.2 drop"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)

    enter_namespaces()
    back_end = "198.18.0.1" if CONTROL else "back-end.test"
    (TMP / "resolv.conf").write_text("nameserver 198.18.0.1\n")
    subprocess.run(["mount", "--bind", TMP / "resolv.conf", "/etc/resolv.conf"], check=True)
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("0.0.0.0", 53))
    threading.Thread(target=serve_names, args=(server,), daemon=True).start()
    cluster = behind_link(1, "1gbit", back_end)
    run = cluster.run(
        "run", "--receivers-per-host", 1, "--wait", 20, scenario="segments = 12\n" + STAND
    )
    run.on_air()
    run.at(3)
    cut_for(1.0)
    verdict = run.result()
    finish(BUG if harm(verdict) or verdict["absent"] else RIGHT, summary(verdict))


@fault_case("J213")
def test_a_sudden_long_delay_costs_nothing():
    """From 2.5 s on, all that goes to a host takes 1 s longer. The lead of 2 s covers that, so
    no outcome may change.

    With --control, nothing is delayed.
    """
    MACHINE = ["host-1"]

    cluster = LabCluster(1)
    way = SlowWay([cluster.lab.nodes[name].node.address for name in MACHINE], 1_000_000)

    options = "--segments=10", "--set=plan_ahead=10", "--set=spread_ms=0"
    run = cluster.start().air("run", *options, "--phones=40")
    run.at(2.5)
    if not CONTROL:
        way.begin()
    verdict = run.result()
    cluster.tell("run", verdict)
    spoilt = sorted({row.segment for row in rows("run") if row.absent or not row.layer})
    conclude(
        not spoilt and not verdict["unreported"],
        f"{verdict['verdict']}; absent or without a layer in segments {spoilt}",
    )


@fault_case("K5")
def test_a_short_cut_costs_nothing_at_320_mb_a_second():
    """On a stream of 320 MB/s, a cut of 1.2 s must leave no present phone without slots.

    Most slots are idle, so any machine can carry it.
    """
    SCENARIO = """
segments = 80
segment_ms = 100
plan_ahead = 80
spread_ms = 0
packet_bytes = 16000
budget = 2000
[video]
layer_packets = [4]
[coding]
packets = [6]
[[group]]
name = "stand"
phones = 4
target_layer = 1
loss = 0.0001
[[fault]]
at_s = 3
for_s = 1.2
action = "cut"
node = "host-1"
"""
    run = Run("run", SCENARIO, "--force")
    run.result()
    dry = [
        row
        for row in rows(run.out)
        if not row.absent and row.cause in ("feed", "off_air", "in_doubt")
    ]
    struck, spared = (sum(row.phone % 2 == host for row in dry) for host in (0, 1))
    finish(
        UNSURE if spared else BUG if struck else RIGHT,
        (
            f"{struck} present outcomes lacked slots on the host that was cut off, {spared} on the"
            " other"
        ),
    )


@fault_case("KA18")
def test_a_small_loss_costs_nothing_without_udp_or_bbr():
    """The control has whatever congestion control the nodes choose."""
    network = Conditions(loss=0.02, delay_ms=10, longest_datagram=0, only_for_hosts=True)
    cluster = LabCluster(1, conditions=network)
    for tower in [] if CONTROL else cluster.lab.cluster.with_role("tower"):
        route = f"route replace default via {HUB} dev hub onlink congctl lock reno"
        with cluster.killed(tower.name):
            subprocess.run(["ip", "-netns", tower.address, *route.split()], check=True)
    options = "--segments=6", "--phones=8", "--set=budget=2500"
    verdict = cluster.start().run("run", *options, scenario=KESTREL).result()
    conclude(not harm(verdict), summary(verdict))
