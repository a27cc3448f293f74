"""Two sound members keep a run on air."""

import contextlib
import errno
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib

from cases.harness.case import (
    BUG,
    CONTROL,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    need,
    need_within,
    wait_for,
)
from cases.harness.cluster import (
    FORTY_PHONES,
    FOUR_PHONES,
    STORES,
    TWO_GROUPS,
    Cluster,
    small_cluster,
)
from cases.harness.lab import LabCluster
from cases.harness.ledgers import plant, planted_in_advance, sealed, stopped_after_a_run, value_of
from cases.harness.processes import children
from cases.harness.runs import STAND, Run
from cases.harness.schedule import rehearse
from cases.harness.seccomp import forbid
from cases.marks import fault_case
from promises import margins
from promises.lab.conditions import Conditions


@fault_case("B100")
def test_a_crashing_member_does_not_stop_a_rebuild():
    """All members restart with the plans of a day in their ledgers, and commit again. While the
    older plans are still filled in, one member crashes again and again. The other two are
    sound, so nothing may go off air.

    With --control, the ledgers are short, so the rebuild is over.
    """
    PLANS = 100 if CONTROL else 86_400

    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    run = cluster.run("run", "--segments=32", "--wait=3").on_air()
    plan = value_of(cluster, STORES[0], cluster.ledger(STORES[0])[0])
    day = sealed({f"plans/{1:016x}/{segment:010}": plan for segment in range(PLANS)})
    plant_the_day = planted_in_advance(cluster, STORES, day)
    outage = time.monotonic() - run.zero
    need_within(outage, 8, "too little of the run is left")
    cluster.kill(*STORES)
    plant_the_day()
    cluster.start(*STORES).serving()
    back = time.monotonic() - run.zero - outage
    need_within(back, 8, "the first outage was too long")
    for crash in range(2):
        run.at(outage + 9 + crash)
        cluster.kill("store-2")
        if crash == 0:
            cluster.start("store-2")
    lost = run.result()["causes"].get("off_air", 0)
    conclude(lost == 0, f"{lost} outcomes were off air; the first outage took {back:.1f} s")


@fault_case("B102")
def test_members_start_beside_lingering_connections():
    """Release 0.4.0 served metrics with SO_REUSEPORT alone, and its closed connections linger.
    Members that start right after it must serve within 15 s.
    """
    cluster = Cluster(1)
    layout = tomllib.loads((cluster.path / "cluster.toml").read_text())
    member = next(nodes for role, nodes in layout.items() if role.startswith("store"))[0]
    place = member["address"], member["port"] + 2
    with socket.socket() as server:
        server.setsockopt(
            socket.SOL_SOCKET, socket.SO_REUSEADDR if CONTROL else socket.SO_REUSEPORT, 1
        )
        server.bind(place)
        server.listen()
        with socket.create_connection(place) as reader:
            server.accept()[0].close()
            reader.recv(1)
    is_back = cluster.start(*STORES).serves(limit_s=15)
    refusals = cluster.log(STORES[0]).count("Address already in use")
    conclude(is_back, f"{refusals} starts found a port in use")


@fault_case("B103")
def test_a_lossy_network_keeps_the_run_on_air():
    """No fault, but 18% of the packets between all nodes are lost. The run must stay on air."""
    cluster = LabCluster(1).start()
    settings = "--segments=160", "--set=segment_ms=250", "--set=plan_ahead=12"
    run = cluster.air("run", *settings, scenario=FOUR_PHONES)
    Conditions(loss=0 if CONTROL else 0.18).impose(TMP, "")
    verdict = run.result()
    conclude(not verdict["causes"].get("off_air"), f"{verdict['verdict']}: {verdict['causes']}")


@fault_case("O62")
def test_a_lossy_network_keeps_the_run_on_air_in_a_container():
    """B103, in a container that forbids `pidfd_getfd`. No fault, but 18% of the packets between
    all nodes are lost. The run must stay on air.

    With --control, the call is allowed.
    """
    PIDFD_GETFD = 438

    if not CONTROL:
        forbid(PIDFD_GETFD, errno.EPERM)
    cluster = LabCluster(1).start()
    settings = "--segments=160", "--set=segment_ms=250", "--set=plan_ahead=12"
    run = cluster.air("run", *settings, scenario=FOUR_PHONES)
    Conditions(loss=0.18).impose(TMP, "")
    verdict = run.result()
    conclude(not verdict["causes"].get("off_air"), f"{verdict['verdict']}: {verdict['causes']}")


@fault_case("V211", cores=1)
def test_a_lossy_network_keeps_the_run_on_air_before_linux_6_15():
    """B103, on a kernel that lacks the short timer. With --control, it has it."""
    SETSOCKOPT, TCP_RTO_MIN_US = 54, 45

    if not CONTROL:
        forbid(SETSOCKOPT, errno.ENOPROTOOPT, TCP_RTO_MIN_US)
    cluster = LabCluster(1).start()
    settings = "--segments=80", "--set=segment_ms=250", "--set=plan_ahead=12"
    run = cluster.air("run", *settings, scenario=FOUR_PHONES)
    Conditions(loss=0.18).impose(TMP, "")
    verdict = run.result()
    conclude(not verdict["causes"].get("off_air"), f"{verdict['verdict']}: {verdict['causes']}")


@fault_case("B21")
def test_two_members_come_back_beside_a_full_one():
    """One member's disk is full, and the other two restart. The store must come back on those
    two.

    A full disk also ends etcd once its file must grow, which hides the bug. The case then tries
    again. With --control, the disk is not filled.
    """
    LIMIT_S = 20
    VOLUME = TMP / "volume"
    BALLAST = VOLUME / "ballast"

    def attempt(cluster):
        """Whether commits go on, and what store-1 logged meanwhile."""
        old = len(cluster.log("store-1"))
        with contextlib.suppress(OSError), BALLAST.open("wb", buffering=0) as ballast:
            while not CONTROL:
                ballast.write(bytes(1 << 16))
        wait_for(lambda: "is full" in cluster.log("store-1")[old:], 4)
        cluster.kill("store-2", "store-3")
        before = len(cluster.ledger("store-2"))
        cluster.start("store-2", "store-3")
        goes_on = wait_for(lambda: len(cluster.ledger("store-2")) > before + 1, LIMIT_S, 0.2)
        said = cluster.log("store-1")[old:]
        BALLAST.unlink()
        need(cluster.serves(), "the store stays down with room too")
        return goes_on, said

    def trial(cluster):
        cluster.start("store-1", data=VOLUME / "data")
        cluster.start().serving()
        cluster.run(
            "match", "--segments=200", "--set=segment_ms=2000", "--set=plan_ahead=1"
        ).on_air()
        for _ in range(12):
            time.sleep(7)
            goes_on, said = attempt(cluster)
            if not goes_on:
                return (
                    False,
                    f"nothing was committed for {LIMIT_S} s, until the disk had room: {said}",
                )
            if "etcd exited" not in said and (CONTROL or "is full" in said):
                return True, f"commits went on: {said}"
        return need(False, "no attempt had a full disk and a live etcd")

    enter_namespaces()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: "127.105.21.1")))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("C15")
def test_a_stalling_member_costs_nothing():
    """One store member stalls for 0.3 s again and again. The other two are sound, so nothing
    may go off air.
    """
    STAND = """
packet_bytes = 200
budget = 50
spread_ms = 0
[video]
layer_packets = [12, 24]
[[group]]
name = "stand"
phones = 280
target_layer = 2
loss = 0.05
"""

    def rehearse(name, pauses):
        scenario = TMP / f"{name}.toml"
        scenario.write_text(
            STAND
            + "".join(
                f'[[fault]]\nat_s = {at_s:.2f}\naction = "pause"\nnode = "store-{member}"\nfor_s ='
                f" {for_s}\n"
                for at_s, member, for_s in pauses
            )
        )
        return Run(
            name,
            scenario,
            "--segments=420",
            "--set=segment_ms=100",
            "--set=plan_ahead=40",
            "--receivers-per-host=1",
            "--force",
        )

    def off_air(run):
        return run.result()["causes"].get("off_air", 0)

    # Which member leads is a matter of chance. So each has its turn, in two runs, with 2 s of calm
    # between.
    turns = [(1 + 14 * place, place + 1) for place in range(3)]
    stalls = [
        (begin + 0.32 * number, member, 0.3) for begin, member in turns for number in range(37)
    ]
    struck = [rehearse(f"struck-{number}", stalls) for number in range(2)]
    control = rehearse("control", [(begin, member, 11.8) for begin, member in turns])
    lost = [off_air(run) for run in struck]
    finish(
        UNSURE if off_air(control) else BUG if any(lost) else RIGHT,
        (
            f"outcomes off air with one pause of 11.8 s for each member: {off_air(control)}. With"
            f" 37 of 0.3 s: {lost}"
        ),
    )


@fault_case("J120")
def test_a_member_that_only_sends_heartbeats_costs_nothing():
    """Each store member in turn runs for only 0.2 ms at a time, which is enough for its
    heartbeats. The other two are sound, so nothing may go off air.
    """
    STALL_S, AWAKE_S, TURN_S = 0.1, 0.0002, 6

    def send(pids, number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    options = ("--segments=240", "--set=segment_ms=100", "--set=plan_ahead=40", "--phones=40")
    run = Run("run", STAND, *options, "--force").on_air()
    # Which member leads is a matter of chance. So each has its turn, with 1 s of calm between.
    for place, member in enumerate(() if CONTROL else STORES):
        run.at(place * (TURN_S + 1))
        pids = [run.pid_of(member), *children(run.pid_of(member))]
        end = time.monotonic() + TURN_S
        while time.monotonic() < end:
            send(pids, signal.SIGSTOP)
            time.sleep(STALL_S)
            send(pids, signal.SIGCONT)
            time.sleep(AWAKE_S)
    lost = run.result()["causes"].get("off_air", 0)
    conclude(lost == 0, f"{lost} outcomes were off air")


@fault_case("J123")
def test_a_rebuild_of_a_days_plans_keeps_the_run_on_air():
    """All members restart while a run is on air, with the plans of a day in their ledgers. The
    run must stay on air through the rebuild.
    """
    PLANS = 100 if CONTROL else 86_400

    cluster = small_cluster(1, FORTY_PHONES).start().serving()
    run = cluster.run("run", "--segments=28", "--set=plan_ahead=24", "--wait=5").on_air()
    cluster.kill(*STORES)
    plan = value_of(cluster, STORES[0], cluster.ledger(STORES[0])[0])
    for member in STORES:
        plant(cluster, member, {f"plans/{1:016x}/{segment:010}": plan for segment in range(PLANS)})
    cluster.start(*STORES)
    margins.note("the planting, of the plans ahead", time.monotonic() - run.zero, 24)
    lost = run.result()["causes"].get("off_air", 0)
    conclude(lost == 0, f"{lost} outcomes were off air")


@fault_case("J221")
def test_a_run_starts_beside_a_full_member():
    """One store member's disk is full. The other two commit, so a run must start.

    With --control, the disk keeps its room.
    """
    NAME = "store-3"
    VOLUME = TMP / "volume"

    def fill():
        with contextlib.suppress(OSError), (VOLUME / "ballast").open("ab", buffering=0) as ballast:
            while not CONTROL:
                ballast.write(bytes(4096))

    def trial(cluster):
        runs = []

        def has_noticed():
            # If etcd is the first to find it full, its end leaves room again.
            fill()
            # This gives the member something to write.
            runs.append(cluster.run(f"early-{len(runs)}", "--segments=1").finish())
            return CONTROL or "is full" in cluster.log(NAME)

        cluster.start(NAME, data=VOLUME / "data").start().serving()
        need(wait_for(has_noticed, 120), "it noticed nothing")
        runs.append(cluster.run("last", "--segments=1").finish())
        return all(run.status == 0 for run in runs), str([run.verdict for run in runs])

    enter_namespaces()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(small_cluster(1, FOUR_PHONES)))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("K6")
def test_a_store_with_a_days_plans_is_soon_back():
    """All members return with the plans of a day-long run. The store must be back within 15 s."""
    PLANS = 100 if CONTROL else 86_400

    cluster = stopped_after_a_run()
    first = cluster.ledger(STORES[0])[0]
    plan, run = value_of(cluster, STORES[0], first), first.rpartition("/")[0]
    for member in STORES:
        plant(cluster, member, {f"{run}/{segment:010}": plan for segment in range(4, PLANS)})
    began = time.monotonic()
    is_back = cluster.start(*STORES).serves(limit_s=15)
    need(len(cluster.ledger(STORES[0])) == PLANS, "the planted plans are gone")
    state = "back" if is_back else "not back"
    conclude(
        is_back, f"with {PLANS} plans, the store is {state} after {time.monotonic() - began:.0f} s"
    )


@fault_case("P10")
def test_a_distant_store_stays_on_air_or_is_refused():
    """No fault at all, but every packet between nodes takes 90 ms. The run must stay on air, or
    be refused.
    """
    report, found = rehearse([], 3, 40, network={"delay_ms": 90}, may_refuse=True)
    silent = {row.segment for row in found if row.cause == "off_air"}
    print("The verdict:", report["verdict"])
    print(f"{len(silent)} of 40 segments were off air")
    sys.exit(len(silent) > 0)


@fault_case("P9")
def test_a_member_may_restart_while_another_is_dead():
    """One store member is dead, and another restarts on its own sound disk. Two of three run,
    so plans must go on.
    """
    report, found = rehearse([(["store-1"], "kill", 2, 24), (["store-2"], "kill", 6, 6.2)], 3, 28)
    silent = {row.segment for row in found if row.cause == "off_air"}
    print("The verdict:", report["verdict"])
    print(f"{len(silent)} segments were off air while two members ran")
    sys.exit(len(silent) > 0)


@fault_case("S14")
def test_a_flipped_bit_in_a_label_does_not_keep_the_store_down():
    """One bit flips in a member's node.json, and the three members start again. The store must
    return.
    """

    def trial(cluster):
        cluster.start(*STORES)
        cluster.serving()
        cluster.kill(*STORES)
        file = cluster.data("store-1") / "node.json"
        text = bytearray(file.read_bytes())
        text[0] ^= 1
        file.write_bytes(text)
        cluster.start(*STORES)
        if cluster.serves(limit_s=30):
            return True, "the store came back"
        up = cluster.members_serving()
        ending = cluster.nodes["store-1"].poll()
        return (
            False,
            f"after 30 s {up} of 3 members serve, and store-1's supervisor exited with {ending}",
        )

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("S7")
def test_a_member_comes_up_once_its_disk_has_room():
    """The store starts again, and a member's disk is full for the first 3 s. It must then come
    up.
    """

    def trial(cluster):
        volume = TMP / "volume"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", volume], check=True)
        try:
            cluster.start("store-1", data=volume / "data")
            cluster.start("store-2", "store-3")
            cluster.serving()
            cluster.stop(*STORES)

            cluster.start("store-1", data=volume / "data")
            time.sleep(1)
            with contextlib.suppress(OSError), (volume / "ballast").open(
                "wb", buffering=0
            ) as ballast:
                for _ in range(100_000):
                    ballast.write(bytes(4096))
            cluster.start("store-2", "store-3")
            time.sleep(3)
            (volume / "ballast").unlink()
            if cluster.serves(limit_s=60):
                return True, "the store came up"
            up = cluster.members_serving()
            cluster.kill("store-1")
            said = [(volume / "data" / log) for log in ("etcd.log", "etcd.log.1")]
            cause = "".join(log.read_text() for log in said if log.exists()).partition("\n")[0]
            return (
                False,
                f"60 s after the disk had room again, {up} of 3 members serve. etcd: {cause}",
            )
        finally:
            cluster.kill()
            subprocess.run(["umount", volume])

    enter_namespaces()
    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("V185", cores=1)
def test_the_store_is_rebuilt_although_a_member_starts_on_a_full_disk():
    """That member has the only copy of a run's plans. First it has no room at all, and then enough
    for its ledger but not for etcd.
    """
    enter_namespaces()
    cluster = small_cluster(1, FOUR_PHONES)
    volume = cluster.data("store-3")
    volume.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", volume], check=True)
    try:
        cluster.start().serving().run("match", "--segments=2").result()
        need(wait_for(lambda: len(cluster.ledger("store-3")) == 2, 60), "it lacks a plan")
        for left in 0, 2 << 20:
            cluster.stop()
            cluster.wipe(*STORES[:2])
            (volume / "ballast").unlink(missing_ok=True)
            size = str(shutil.disk_usage(volume).free - left)
            subprocess.run(["fallocate", "-l", size, volume / "ballast"], check=True)
            cluster.start(*STORES)
            if not wait_for(lambda: cluster.members_serving() == 2, 60):
                conclude(False, f"with {left} bytes left, the store is down")
            plans = [run["plans"] for run in cluster.runs().values()]
            if plans != [2]:
                conclude(False, f"with {left} bytes left, the store has {plans} plans")
        (volume / "ballast").unlink()
        conclude(cluster.serves(60), f"with room again, {cluster.members_serving()} members serve")
    finally:
        subprocess.run(["umount", "--lazy", volume])
