"""A machine that freezes with its clock makes no late decode on time."""

import os
import resource
import signal
import subprocess
import sys
import time

from cases.harness.case import (
    BUG,
    CONTROL,
    DATA,
    RIGHT,
    TMP,
    conclude,
    enter_namespaces,
    finish,
    need,
    wait_for,
)
from cases.harness.cluster import TOWERS, Cluster, bare_cluster
from cases.harness.commands import no_head_start, rows
from cases.harness.lab import LabCluster, on
from cases.harness.processes import children, family, send, start, words_of
from cases.harness.runs import STAND, Run
from cases.harness.shim import OwnClock, shim
from cases.harness.slow_way import SlowWay
from cases.marks import fault_case
from promises.faults import Kind
from promises.lab.tools import compile_c


@fault_case("B123")
def test_a_freeze_shows_although_the_towers_answer_late():
    """One machine holds the hosts and the operator, and freezes with its clock just before the
    last segments. The towers are elsewhere and keep the time, but their answers are 0.5 s late.
    A segment that began and passed its deadline within the freeze cannot be on time.

    To freeze that machine is the same as to put the towers' clocks forward at once. With
    --control, the operator is on the towers' machine.
    """
    FREEZE = 3
    scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    run = Run("run", scenario, *options, prefix=clock.prefix if CONTROL else ()).on_air()
    run.at(4.7)
    cluster.signal(signal.SIGSTOP, *TOWERS)
    clock.put_forward(FREEZE)
    time.sleep(0.5)
    cluster.signal(signal.SIGCONT, *TOWERS)
    verdict, counts = run.result(), run.counts()
    late = counts[24, "none"]
    conclude(
        not late, f"{verdict['verdict']}: {late} outcomes of segment 24 have every layer on time"
    )


@fault_case("V130")
def test_a_freeze_shows_although_the_operator_and_a_tower_share_it():
    """One machine holds the hosts, the operator and a tower, and freezes with its clock for 3 s
    just before the last segment. The other tower and the store keep the time, but the members'
    answers are 0.9 s late.

    With --control, nothing freezes.
    """
    scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n"
    others = "tower-2", "store"
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: clock.prefix if name.startswith(others) else ())
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 5]
    run = Run("run", scenario + STAND, *options).on_air()
    run.at(4.7)
    members = "store-1", "store-2", "store-3"
    cluster.signal(signal.SIGSTOP, *members)
    clock.put_forward(0 if CONTROL else 3)
    time.sleep(0.9)
    cluster.signal(signal.SIGCONT, *members)
    verdict, counts = run.result(), run.counts()
    need(
        any(counts[segment, "none"] for segment in range(15)),
        "nothing was on time before the freeze",
    )
    on_time = counts[24, "none"]
    conclude(bool(on_time) == CONTROL, f"{verdict['verdict']}: {on_time} of segment 24 are on time")


@fault_case("B124")
def test_a_freeze_shows_although_the_operator_shares_it():
    """One machine holds the hosts and the operator, and freezes with its clock for 1.15 s in
    mid-run. Both towers are elsewhere, keep the time and answer. The hosts must learn of the
    freeze: a segment that lay within it cannot be on time, and those well after it cannot be in
    doubt.

    To freeze that machine is the same as to put the towers' clocks forward at once. With
    --control, the operator is on the towers' machine.
    """
    FREEZE = 1.15
    scenario = "segments = 50\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
    clock = OwnClock()
    cluster = bare_cluster(12, prefix=lambda name: clock.prefix if "tower" in name else ())
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15, "--phones", 48]
    options += ["--min-hosts", 12]
    run = Run("run", scenario, *options, prefix=clock.prefix if CONTROL else ()).on_air()
    run.at(3)
    begin = time.monotonic() - run.zero
    clock.put_forward(FREEZE)
    inside = [n for n in range(50) if begin + 0.05 < n * 0.2 and n * 0.2 + 0.3 < begin + FREEZE]
    verdict, counts = run.result(), run.counts()
    late = sum(counts[segment, "none"] for segment in inside)
    doubts = sum(counts[segment, "in_doubt"] for segment in range(35, 50))
    conclude(
        not late and not doubts,
        (
            f"{verdict['verdict']}: {late} outcomes of segments {inside} are on time, "
            f"and {doubts} of the last 15 segments in doubt"
        ),
    )


@fault_case("B125")
def test_a_freeze_shows_although_the_towers_stay_silent():
    """As B123, but both towers stay silent for 4 s after the freeze. A segment that began and
    passed its deadline within the freeze still cannot be on time.
    """
    FREEZE = 3
    scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    run = Run("run", scenario, *options, prefix=clock.prefix if CONTROL else ()).on_air()
    run.at(4.7)
    cluster.signal(signal.SIGSTOP, *TOWERS)
    clock.put_forward(FREEZE)
    time.sleep(4)
    cluster.signal(signal.SIGCONT, *TOWERS)
    verdict, counts = run.result(), run.counts()
    late = counts[24, "none"]
    conclude(
        not late, f"{verdict['verdict']}: {late} outcomes of segment 24 have every layer on time"
    )


@fault_case("B221")
def test_a_freeze_shows_behind_a_slow_link():
    """All that goes to a machine with a tower and a host takes 0.9 s longer from 1 s on. The
    machine is then frozen with its clock for 0.4 s, which is a leap of all other clocks. With
    0.2 s to decode, all that it plays from then on is late, as the operator's readings show.
    None of it may be on time.

    With --control, the tower is on another machine.
    """
    MACHINE = ["host-1"] if CONTROL else ["host-1", "tower-1"]

    def shell(steps):
        subprocess.run(["sh", "-ec", steps], check=True)

    cluster = LabCluster(1)
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name not in MACHINE:
            node._command = [*clock.prefix, *node._command]
    own = [cluster.lab.nodes[name].node.address for name in MACHINE]
    shell(
        """ip tuntap add dev slow mode tun
    ip link set slow txqueuelen 30000 up
    cd /proc/sys/net/ipv4
    echo 1 > conf/all/accept_local
    echo 0 | tee conf/all/rp_filter > conf/slow/rp_filter
    ip route add default dev slow table 5"""
    )
    for device in ["slow", *own]:
        shell(f"ip rule add pref 1 iif {device} table main")
    start([compile_c("delay_line", TMP), "slow", "900000"], TMP / "line.log")

    options = "--segments=50", "--set=plan_ahead=50", "--set=spread_ms=0", "--set=deadline_ms=200"
    # A longer segment's head start would outlast the freeze.
    run = cluster.start().air("run", *options, "--set=segment_ms=200", prefix=clock.prefix)
    run.at(1)
    for address in own:
        shell(f"ip rule add pref 2 to {address} table 5")
    run.at(3.5)
    clock.put_forward(0.4)
    verdict = run.result()
    cluster.tell("run", verdict)
    late = sorted(
        {row.segment for row in rows("run") if row.layer and not row.absent} & {*range(20, 45)}
    )
    conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")


@fault_case("B224")
def test_a_freeze_hides_no_earlier_radio_miss():
    """As J202, but it is a burst of radio loss that costs the phones a segment. After its
    deadline, the hosts freeze with their clocks for 0.4 s. That must not turn `broken` into
    `kept`.

    To freeze the hosts with their clocks is the same as to put everybody else's clock forward
    at once. With --control, nothing freezes.
    """
    BURST = '[[event]]\nat_s = 2\nfor_s = 1\ngroup = "*"\nloss = 0.9\n'

    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: () if "host" in name else clock.prefix)
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    scenario = "segments = 7\nspread_ms = 0\n" + STAND + BURST
    run = Run("run", scenario, *options, prefix=clock.prefix).on_air()
    run.at(4.4)
    clock.put_forward(0 if CONTROL else 0.4)
    verdict = run.result()
    conclude(verdict["verdict"] != "kept", f"{verdict['headline']}; present {verdict['causes']}")


@fault_case("B225")
def test_a_freeze_and_a_cut_are_absence():
    """A host's machine is frozen with its clock for 2 s, and its network returns 5 s later. The
    other host and the collectors bear out the cut, so every segment that it lacks is absence.

    The freeze is two leaps of all other clocks. With --control, there is only the cut.
    """
    cluster = LabCluster(2)
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name != "host-1":
            node._command = [*clock.prefix, *node._command]
    address = cluster.lab.nodes["host-1"].node.address
    options = [
        "--segments=60",
        "--set=segment_ms=200",
        "--set=deadline_ms=200",
        "--set=spread_ms=0",
    ]
    run = cluster.start().air(
        "run", *options, "--phones=40", "--set=plan_ahead=50", prefix=clock.prefix
    )
    run.at(1.5)
    with cluster.lab._network._filtering(
        [f"ip {end} {address} drop" for end in ("saddr", "daddr")]
    ):
        for at in (2, 3):
            run.at(at)
            clock.put_forward(0 if CONTROL else 1)
        run.at(7.5)
    verdict = run.result()
    cluster.tell("run", verdict)
    # From 22 on it had no slot, so no decode needs a reading. A host that is short of CPU may prove
    # no
    # cut at all, and then the case cannot tell, or be slow to catch up after it, which is not this
    # bug.
    late = [row for row in rows("run") if row.segment >= 22]
    absent = {row.segment for row in late if row.absent}
    in_doubt = {row.segment for row in late if row.cause == "in_doubt" and not row.absent}
    need(absent and min(absent) <= 36, f"no cut was proven: {verdict['reasons']}")
    doubted = sorted(segment for segment in in_doubt if segment <= max(absent))
    figure = f"absent from {min(absent)} to {max(absent)}; in doubt {doubted}"
    need(all(segment >= min(absent) for segment in doubted), f"the cut was proven late: {figure}")
    conclude(not doubted, f"{verdict['verdict']}; {figure}; {verdict['reasons'][1:]}")


@fault_case("B228")
def test_a_freeze_shows_although_two_members_share_it():
    """As C38, but the frozen machine also has two members. The operator, the other tower and
    the third member are sound, and the broadcast goes on. Nothing that is 2 s past its deadline
    may be on time.

    With --control, it has one member.
    """
    MACHINE = ["host-1", "tower-1", "store-1", *([] if CONTROL else ["store-2"])]

    cluster = LabCluster(1, lodgers=dict.fromkeys(MACHINE[2:], "tower-1"))
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name not in MACHINE:
            node._command = [*clock.prefix, *node._command]
    own = "{ " + ", ".join({cluster.lab.nodes[name].node.address for name in MACHINE}) + " }"
    rules = [f"ip saddr {own} ip daddr != {own} drop", f"ip daddr {own} ip saddr != {own} drop"]

    run = cluster.start().air("run", "--segments=16", "--set=plan_ahead=16", prefix=clock.prefix)
    run.at(1.5)
    with cluster.lab._network._filtering(rules):
        clock.put_forward(3)
        run.at(8.5)
    verdict = run.result()
    cluster.tell("run", verdict)
    # By the machine's own clock, segments 2 to 6 were on air between its waking and its return.
    on_time = {row.segment for row in rows("run") if row.layer and not row.absent}
    late = sorted(on_time & {2, 3, 4, 5, 6})
    conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")


@fault_case("B320")
def test_a_frozen_tower_makes_no_host_absent():
    """A tower's machine freezes with its clock for 13 s. Late in that time the hosts' machine
    freezes for 2 s, by itself. The hosts may not be absent from what they had played with the
    other tower. One receiver then aborts, which costs under 1%, so the run is `kept`.

    With --early, all receivers also abort twice between the freezes, so it is `broken`. With
    --control, the tower's clock goes on while it is stopped.
    """
    HOSTS = ("host-1", "host-2", "host-3")

    def own_clock(name):
        clock = OwnClock()
        clock.prefix = shim(CLOCK_OFFSET=(TMP / "clock-offset").rename(TMP / name))
        clock.put_forward(20)
        return clock

    def freeze(*names):
        cluster.signal(signal.SIGSTOP, *names)
        return time.monotonic()

    def thaw(clock, since, *names):
        if clock:
            clock.put_forward(since - time.monotonic())
        cluster.signal(signal.SIGCONT, *names)

    def receivers_of(host):
        pids = family(cluster.nodes[host].pid)
        return [pid for pid in pids if "receiver" in "".join(words_of(pid)[:1])]

    def abort(pids):
        send(pids, signal.SIGABRT)

    enter_namespaces()
    towers, hosts = own_clock("towers-clock"), own_clock("hosts-clock")
    prefixes = {"tower-1": towers.prefix} | dict.fromkeys(HOSTS, hosts.prefix)
    cluster = Cluster(
        len(HOSTS), DATA / "one-group.toml", supervised=False, prefix=lambda n: prefixes.get(n, ())
    )
    cluster.start().serving()
    run = cluster.run("run", "--segments=21", "--wait=10", "--receivers-per-host=4").on_air()
    run.at(2.3)
    tower_froze = freeze("tower-1")
    for second in (5, 7) if "--early" in sys.argv else ():
        run.at(second)
        abort([pid for host in HOSTS for pid in receivers_of(host)])
    run.at(12)
    hosts_froze = freeze(*HOSTS)
    run.at(14)
    thaw(hosts, hosts_froze, *HOSTS)
    run.at(15.3)
    thaw(None if CONTROL else towers, tower_froze, "tower-1")
    run.at(17.5)
    abort(receivers_of("host-1")[-1:])
    verdict = run.result()
    outcomes = list(rows("run"))
    need(outcomes, "there are no outcomes")
    absent = {}
    for row in outcomes:
        if row.absent:
            absent.setdefault(HOSTS[row.phone % len(HOSTS)], set()).add(row.segment)
    conclude(
        verdict["verdict"] == ("broken" if "--early" in sys.argv else "kept")
        and all(min(segments) >= 8 for segments in absent.values()),
        (
            f"{verdict['verdict']}; absent:"
            f" { {host: sorted(found) for host, found in absent.items()} }"
        ),
    )


@fault_case("C38")
def test_a_freeze_shows_although_a_tower_shares_it():
    """A machine with a tower and a host is frozen with its clock for 3 s, and its network
    returns 7 s after it wakes. All that it plays meanwhile is 2 s past its deadline, so none of
    it may be on time. The operator and the other tower are sound throughout. The freeze is a
    leap of all other clocks.

    With --control, the tower is on another machine.
    """
    MACHINE = ["host-1"] if CONTROL else ["host-1", "tower-1"]

    cluster = LabCluster(1)
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name not in MACHINE:
            node._command = [*clock.prefix, *node._command]
    own = "{ " + ", ".join(cluster.lab.nodes[name].node.address for name in MACHINE) + " }"
    rules = [f"ip saddr {own} ip daddr != {own} drop", f"ip daddr {own} ip saddr != {own} drop"]

    run = cluster.start().air("run", "--segments=16", "--set=plan_ahead=10", prefix=clock.prefix)
    run.at(1.5)
    with cluster.lab._network._filtering(rules):
        clock.put_forward(3)
        run.at(8.5)
    verdict = run.result()
    cluster.tell("run", verdict)
    # By the machine's own clock, segments 2 to 6 were on air between its waking and its return.
    on_time = {row.segment for row in rows("run") if row.layer and not row.absent}
    late = sorted(on_time & {2, 3, 4, 5, 6})
    conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")


@fault_case("H9")
def test_a_segment_within_a_freeze_is_not_on_time():
    """A segment that began and passed its deadline while its host was frozen cannot be on time.

    To freeze the hosts with their clocks is the same as to put everybody else's clock forward
    at once.
    """
    FREEZE = 1.15
    scenario = "segments = 130\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
    run = Run(
        "run",
        scenario,
        "--cluster",
        cluster.path,
        "--receivers-per-host",
        1,
        "--wait",
        10,
        prefix=clock.prefix,
    )
    run.on_air()
    inside = []
    for turn in range(5):
        run.at(2.1 + 3.4 * turn)
        begin = time.monotonic() - run.zero + turn * FREEZE
        clock.put_forward(FREEZE)
        inside += [
            segment
            for segment in range(130)
            if begin + 0.05 < segment * 0.2 and segment * 0.2 + 0.3 < begin + FREEZE
        ]
    verdict, counts = run.result(), run.counts()
    late = sum(counts[segment, "none"] for segment in inside)
    finish(
        BUG if late else RIGHT,
        (
            f"{verdict['verdict']}: {late} outcomes are present with every layer, in the"
            f" {len(inside)} segments that lay wholly within a freeze"
        ),
    )


@fault_case("J110")
def test_a_freeze_shows_although_the_hosts_die_first():
    """The hosts freeze with their clocks while the operator is gone and the towers stand still.
    They report what they decode, and are killed before anybody tells them the time. A segment
    that began and passed its deadline within the freeze cannot be on time.

    Those before the freeze were on time, and with --control, where nothing freezes, all were.
    Only the hosts' successors can confirm that.
    """
    HOSTS = ("host-1", "host-2")
    FREEZE = 1.15
    scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
    options = ["--cluster", cluster.path, "--receivers-per-host", 1]
    run = Run("run", scenario, *options, prefix=clock.prefix).on_air()
    run.at(3.7)
    run.kill()
    cluster.signal(signal.SIGSTOP, *TOWERS)
    begin = time.monotonic() - run.zero
    clock.put_forward(0 if CONTROL else FREEZE)
    run.at(6.5)
    cluster.kill(*HOSTS)
    cluster.signal(signal.SIGCONT, *TOWERS)
    cluster.start(*HOSTS)
    fetch = cluster.fetch(run.out, "--wait", 10)
    need(fetch.status in (0, 1), f"no verdict: {fetch.said[-400:]}")
    inside = [n for n in range(25) if begin + 0.05 < n * 0.2 and n * 0.2 + 0.3 < begin + FREEZE]
    counts = run.counts()
    on_time = sum(counts[segment, "none"] for segment in inside)
    conclude(
        bool(on_time) == CONTROL,
        f"{fetch.verdict}: {on_time} outcomes of segments {inside} have every layer on time",
    )


@fault_case("J202")
def test_a_freeze_hides_no_earlier_crash():
    """A receiver crashes, which costs its phones a segment. After that segment's deadline, the
    hosts freeze with their clocks for 0.4 s. That must not turn `broken` into `kept`.

    To freeze the hosts with their clocks is the same as to put everybody else's clock forward
    at once. With --control, nothing freezes.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: () if "host" in name else clock.prefix)
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    run = Run(
        "run", "segments = 7\nspread_ms = 0\n" + STAND, *options, prefix=clock.prefix
    ).on_air()
    run.at(3.3)
    os.kill(children(cluster.nodes["host-1"].pid)[0], signal.SIGABRT)
    run.at(4.4)
    clock.put_forward(0 if CONTROL else 0.4)
    verdict = run.result()
    conclude(
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("J204")
def test_a_freeze_of_45_ms_shows():
    """The hosts freeze with their clocks for 45 ms, and hear nothing of the time for a while. A
    segment has 30 ms from its start to its deadline, so none that they play meanwhile can be on
    time.

    To freeze the hosts with their clocks is the same as to put everybody else's clock forward
    at once.
    """
    scenario = (
        "segments = 250\nsegment_ms = 20\ndeadline_ms = 10\nspread_ms = 0\nplan_ahead = 250\n"
    )
    clock = OwnClock()
    cluster = bare_cluster(1, prefix=lambda name: () if "host" in name else clock.prefix)
    options = ["--cluster", cluster.path, "--receivers-per-host=1", "--phones=4", "--force"]
    run = Run("run", scenario + STAND, *options, prefix=clock.prefix).on_air()
    run.at(1)
    run.process.send_signal(signal.SIGSTOP)
    cluster.signal(signal.SIGSTOP, *TOWERS)
    time.sleep(0.2)
    clock.put_forward(0.045)
    begin = time.monotonic() - run.zero
    time.sleep(1.1)
    end = time.monotonic() - run.zero
    cluster.signal(signal.SIGCONT, *TOWERS)
    run.process.send_signal(signal.SIGCONT)
    inside = [n for n in range(250) if begin + 0.6 < n * 0.02 < end - 0.1]
    verdict, counts = run.result(), run.counts()
    late = sum(counts[segment, "none"] for segment in inside)
    conclude(
        not late,
        f"{verdict['verdict']}: {late} outcomes of {len(inside)} late segments are on time",
    )


@fault_case("V131")
def test_a_freeze_of_45_ms_shows_although_the_operator_shares_it():
    """As J204, but the operator freezes too, and everybody answers. A segment has 30 ms from its
    start to its deadline, so the freeze leaves one of them no time.
    """
    scenario = (
        "segments = 150\nsegment_ms = 20\ndeadline_ms = 10\nspread_ms = 0\nplan_ahead = 250\n"
    )
    clock = OwnClock()
    cluster = bare_cluster(1, prefix=lambda name: () if "host" in name else clock.prefix)
    options = ["--cluster", cluster.path, "--receivers-per-host=1", "--phones=4", "--force"]
    run = Run("run", scenario + STAND, *options).on_air()
    run.at(1.5)
    clock.put_forward(0.045)
    frozen_in = round((time.monotonic() - run.zero) / 0.02)
    verdict, counts = run.result(), run.counts()
    late = [n for n in range(frozen_in - 5, frozen_in + 5) if not counts[n, "none"]]
    conclude(late, f"{verdict['verdict']}; not on time: segments {late}")


@fault_case("J210")
def test_a_freeze_shows_although_members_at_other_addresses_share_it():
    """As B228, but the tower, the host and the two members that freeze together each have an
    address of their own, as virtual machines on one hypervisor do. Nothing that is 2 s late may
    be on time.

    With --control, only one member freezes.
    """
    MACHINE = ["host-1", "tower-1", "store-1", *([] if CONTROL else ["store-2"])]

    cluster = LabCluster(1)
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name not in MACHINE:
            node._command = [*clock.prefix, *node._command]
    own = "{ " + ", ".join(cluster.lab.nodes[name].node.address for name in MACHINE) + " }"
    rules = [f"ip saddr {own} ip daddr != {own} drop", f"ip daddr {own} ip saddr != {own} drop"]

    run = cluster.start().air("run", "--segments=16", "--set=plan_ahead=16", prefix=clock.prefix)
    run.at(1.5)
    with cluster.lab._network._filtering(rules):
        clock.put_forward(3)
        run.at(8.5)
    verdict = run.result()
    cluster.tell("run", verdict)
    # By the machine's own clock, segments 2 to 6 were on air between its waking and its return.
    on_time = {row.segment for row in rows("run") if row.layer and not row.absent}
    late = sorted(on_time & {2, 3, 4, 5, 6})
    conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")


@fault_case("J211")
def test_a_freeze_shows_although_the_way_back_slows_by_as_much():
    """A host's machine is frozen with its clock for 0.19 s, and from then on all that goes to
    it takes 0.2 s longer. With 0.15 s to decode, all that it plays afterwards is late, and must
    not count, unless it notices the freeze and puts its clock right.

    With --control, nothing is delayed.
    """
    MACHINE = ["host-1"]

    cluster = LabCluster(1)
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name not in MACHINE:
            node._command = [*clock.prefix, *node._command]
    way = SlowWay([cluster.lab.nodes[name].node.address for name in MACHINE], 200_000)

    options = no_head_start(deadline_ms=150, seconds=10, planned_s=10)
    run = cluster.start().air("run", *options, "--phones=40", prefix=clock.prefix)
    run.at(2.5)
    if not CONTROL:
        way.begin()
    clock.put_forward(0.19)
    verdict = run.result()
    cluster.tell("run", verdict)
    late = sorted(
        {row.segment for row in rows("run") if row.layer and not row.absent} & {*range(27, 60)}
    )
    if any(row.absent == "paused" for row in rows("run") if row.segment in range(13, 20)):
        finish(RIGHT, f"{verdict['verdict']}; the host noticed the freeze")
    conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")


@fault_case("J300")
def test_a_freeze_before_air_time_breaks_nothing():
    """A ready host freezes with its clock before the start is fixed, and until after air time.
    Its feed has not failed, so the run must not be `broken`.

    Its clock begins ahead, and is put right while it is stopped for as long. With --control,
    the clock is left alone.
    """
    FREEZE = 9
    clock = OwnClock()
    clock.put_forward(0 if CONTROL else FREEZE)
    cluster = Cluster(
        2, supervised=False, prefix=lambda name: clock.prefix if name == "host-1" else ()
    )
    cluster.start(*(name for name in cluster.names if name != "collector-3")).serving()
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    run = Run("run", "segments = 9\nspread_ms = 0\n" + STAND, *options)
    need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
    # All but the spare collector are ready by then, and `run` waits 5 s for that one.
    # It notices a stop 3 s after the host's last sign of life, which may be a second old.
    time.sleep(4)
    cluster.signal(signal.SIGSTOP, "host-1")
    thaws_at = time.monotonic() + FREEZE + 0.1
    run.on_air()
    need("the run time is" not in cluster.log("host-1"), "host-1 was stopped too late")
    time.sleep(max(0, thaws_at - time.monotonic()))
    clock.put_forward(0 if CONTROL else -FREEZE)
    cluster.signal(signal.SIGCONT, "host-1")
    verdict = run.result()
    conclude(
        verdict["verdict"] != "broken",
        (
            f"{verdict['verdict']}; {verdict['reasons']}; absent {verdict['absences']}; "
            f"present {verdict['causes']}"
        ),
    )


@fault_case("J320")
def test_a_freeze_shows_although_the_frozen_tower_dies():
    """As J210, but the frozen tower dies before the machine's network returns, so it never
    tells the host of its lapse. Nothing that is 2 s late may be on time.

    With --control, only one member freezes.
    """
    MACHINE = ["host-1", "tower-1", "store-1", *([] if CONTROL else ["store-2"])]

    cluster = LabCluster(1)
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name not in MACHINE:
            node._command = [*clock.prefix, *node._command]
    own = "{ " + ", ".join(cluster.lab.nodes[name].node.address for name in MACHINE) + " }"
    rules = [f"ip saddr {own} ip daddr != {own} drop", f"ip daddr {own} ip saddr != {own} drop"]

    run = cluster.start().air("run", "--segments=16", "--set=plan_ahead=16", prefix=clock.prefix)
    run.at(1.5)
    with cluster.lab._network._filtering(rules):
        clock.put_forward(3)
        run.at(8.5)
        cluster.strike(on("tower-1", Kind.KILL, 8.5, 999), run)
        run.at(9.5)
    verdict = run.result()
    cluster.tell("run", verdict)
    # By the machine's own clock, segments 2 to 6 were on air between its waking and its return.
    on_time = {row.segment for row in rows("run") if row.layer and not row.absent}
    late = sorted(on_time & {2, 3, 4, 5, 6})
    conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")


@fault_case("J34")
def test_a_freeze_at_the_end_shows():
    """The hosts freeze with their clocks near the end, and no tower answers them before the run
    is over. A segment that began and passed its deadline within the freeze cannot be on time.

    To freeze the hosts with their clocks is the same as to put everybody else's clock forward
    at once. With --control, the towers answer.
    """
    TOWERS = ("tower-1", "tower-2")
    FREEZE = 1.15
    scenario = "segments = 25\nsegment_ms = 200\ndeadline_ms = 100\nspread_ms = 0\n" + STAND
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: clock.prefix if "tower" in name else ())
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    run = Run("run", scenario, *options, prefix=clock.prefix)
    run.on_air()
    run.at(3.7)
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, *TOWERS)
    begin = time.monotonic() - run.zero
    clock.put_forward(FREEZE)
    run.at(7)
    cluster.signal(signal.SIGCONT, *TOWERS)
    inside = [n for n in range(25) if begin + 0.05 < n * 0.2 and n * 0.2 + 0.3 < begin + FREEZE]
    verdict, counts = run.result(), run.counts()
    late = sum(counts[segment, "none"] for segment in inside)
    conclude(
        not late,
        f"{verdict['verdict']}: {late} outcomes of segments {inside} have every layer on time",
    )


@fault_case("M402")
def test_late_decodes_do_not_count_if_their_frozen_host_dies():
    """Late decodes are not on time even if their host dies before it learns of its tower's
    freeze.

    As J320, but the host still reaches the collectors, and is killed along with the tower.
    """
    MACHINE = ["host-1", "tower-1", "store-1", "store-2"]
    COLLECTORS = ["collector-1", "collector-2", "collector-3"]

    cluster = LabCluster(1)
    clock = OwnClock()
    for name, node in cluster.lab.nodes.items():
        if name not in MACHINE:
            node._command = [*clock.prefix, *node._command]
    own, near = (
        "{ " + ", ".join(cluster.lab.nodes[name].node.address for name in names) + " }"
        for names in (MACHINE, MACHINE + COLLECTORS)
    )
    rules = [f"ip saddr {own} ip daddr != {near} drop", f"ip daddr {own} ip saddr != {near} drop"]

    options = "--segments=14", "--set=plan_ahead=14"
    run = cluster.start().air("run", *options, prefix=clock.prefix, wait_s=4)
    run.at(1.5)
    with cluster.lab._network._filtering(rules):
        clock.put_forward(3)
        cluster.strike(on(("tower-1", "host-1"), Kind.KILL, 8.5, 999), run)
        run.at(9.5)
    verdict = run.result()
    cluster.tell("run", verdict)
    played = [row for row in rows("run") if 2 <= row.segment <= 6]
    need(played, "the host reported nothing after the freeze")
    late = sorted({row.segment for row in played if row.layer and not row.absent})
    conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")


@fault_case("V170")
def test_a_frozen_tower_makes_no_phone_absent():
    """Tower 1 freezes with its clock for 0.6 s, some 25 ms before the hosts ask it for the time,
    as they do at each deadline. Nothing strikes the hosts, so none of their phones is absent.

    With --control, the tower's clock goes on meanwhile.
    """
    scenario = "segments = 48\nsegment_ms = 250\ndeadline_ms = 250\nspread_ms = 0\n" + STAND
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: clock.prefix if name == "tower-1" else ())
    options = ["--cluster", cluster.path, "--receivers-per-host=1", "--phones=40", "--wait=10"]
    run = Run("run", scenario, *options).on_air()
    for at_s in (1.225, 3.21, 5.24, 7.195, 9.255):
        run.at(at_s)
        cluster.signal(signal.SIGSTOP, "tower-1")
        time.sleep(0.602)
        clock.put_forward(0 if CONTROL else -0.6)
        cluster.signal(signal.SIGCONT, "tower-1")
    verdict = run.result()
    pauses = sum(cluster.log(host).count("stood still") for host in ("host-1", "host-2"))
    conclude(
        not verdict["absent"],
        f"{verdict['verdict']}; absent {verdict['absences']}; the hosts tell of {pauses} pauses",
    )
