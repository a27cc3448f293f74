"""A host that was dead proves it from its own disk."""

import contextlib
import errno
import signal
import socket
import sys
import time
from collections import defaultdict

from cases.harness.case import (
    BUG,
    CONTROL,
    CROWD,
    DATA,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    need,
    wait_for,
)
from cases.harness.cluster import FORTY_PHONES, STORES, TOWERS, bare_cluster, small_cluster
from cases.harness.commands import fault, faults, harm, rows, spoilt_by_segment, summary
from cases.harness.lab import LabCluster, on
from cases.harness.processes import send
from cases.harness.runs import STAND, Run, silent_hosts, verdict_of
from cases.harness.schedule import each, rehearse
from cases.harness.seccomp import forbid
from cases.harness.shim import shim
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("B64")
def test_a_stopped_and_restarted_host_leaves_nothing_unreported():
    """A host stands still for 4 s, and is then restarted as a service manager does it: SIGTERM,
    and SIGCONT so that it hears that. It was away throughout, so nothing may stay unreported.

    With --control, it is killed without being woken.
    """
    enter_namespaces()
    cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=lambda name: "127.106.0.1")
    cluster.start().serving()
    options = ["--segments=12", "--set=deadline_ms=4000", "--set=spread_ms=0", "--wait=6"]
    run = cluster.run("run", *options).on_air()
    run.at(3.5)
    cluster.signal(signal.SIGSTOP, "host-1")
    run.at(7.5)
    if CONTROL:
        cluster.kill("host-1")
    else:
        cluster.nodes["host-1"].terminate()
        cluster.signal(signal.SIGCONT, "host-1")
        cluster.nodes.pop("host-1").wait(20)
    cluster.start("host-1")
    verdict = run.result()
    print(*verdict["reasons"])
    conclude(verdict["verdict"] == "kept" and not silent_hosts(verdict), summary(verdict))


@fault_case("C20")
def test_a_kill_beside_a_stopped_receiver_leaves_nothing_unreported():
    """A receiver stands still, and then its host is killed and starts again on its own sound
    disk. With a deadline beyond the next block, nothing may be left unreported.

    With --control, the receiver is left alone.
    """
    STOP = [] if CONTROL else on("host-1/0", Kind.PAUSE, 2.5, 6.6)
    LONG_DEADLINE = "--set=deadline_ms=3000", "--set=spread_ms=0"

    cluster = LabCluster(2).start()
    faults = STOP + on("host-1", Kind.KILL, 6.5, 7)
    verdict = cluster.rehearse("run", faults, "--segments=10", *LONG_DEADLINE, wait_s=4)
    cluster.tell("run", verdict)
    conclude(
        verdict["verdict"] == "kept" and not silent_hosts(verdict),
        f"{verdict['verdict']}: {verdict['reasons']}",
    )


@fault_case("C21")
def test_gaps_are_proved_beside_a_tower_with_an_older_run():
    """Tower-2 is down when a run starts, so its disk has the run before. Then the site loses
    power, and tower-2 and the hosts come back first. The hosts' own disks must still prove
    their gaps.

    With --control, tower-2 was there when the run started.
    """
    cluster = small_cluster(2, DATA / "one-group.toml", supervised=False).start()
    cluster.run("first", "--segments=1").result()
    if not CONTROL:
        cluster.kill("tower-2")
    run = cluster.run("second", "--segments=9", "--wait=5").on_air()
    run.at(3.5)
    cluster.kill()
    cluster.start("tower-2", "host-1", "host-2")
    run.at(4)
    cluster.start()
    verdict = run.result()
    conclude(not silent_hosts(verdict), f"{verdict['verdict']}: {verdict['reasons']}")


@fault_case("V10")
def test_also_if_a_host_is_killed_again_while_it_follows_that_tower():
    """With --control, it is not."""
    cluster = small_cluster(1, DATA / "one-group.toml", supervised=False).start()
    cluster.run("first", "--segments=60").on_air().at(0.5)
    cluster.kill("tower-2")
    run = cluster.run("second", "--replace", "--segments=9", "--wait=5").on_air()
    run.at(2.5)
    cluster.kill()
    cluster.start("tower-2", "host-1")
    need(
        wait_for(lambda: cluster.log("host-1").count("is the cluster's run") > 2, 8),
        "it followed no run",
    )
    if not CONTROL:
        cluster.kill("host-1")
    cluster.start()
    verdict = run.result()
    conclude(not silent_hosts(verdict), f"{verdict['verdict']}: {verdict['reasons']}")


@fault_case("C32")
def test_a_kill_during_a_cut_leaves_nothing_unreported():
    """A receiver stands still while its host is cut off. The host is then killed, and starts
    again on its own sound disk. With a deadline beyond the next block, nothing may be left
    unreported.

    With --control, the receiver is left alone.
    """
    STOP = [] if CONTROL else on("host-1/0", Kind.PAUSE, 2.5, 7.7)
    LONG_DEADLINE = "--set=deadline_ms=3000", "--set=spread_ms=0"

    cluster = LabCluster(2).start()
    faults = STOP + on("host-1", Kind.CUT, 1, 7.8) + on("host-1", Kind.KILL, 7.6, 8)
    verdict = cluster.rehearse("run", faults, "--segments=11", *LONG_DEADLINE, wait_s=5)
    cluster.tell("run", verdict)
    conclude(not silent_hosts(verdict), f"{verdict['verdict']}: {verdict['reasons']}")


@fault_case("C36")
def test_a_kill_before_the_first_batch_is_down():
    """While `run` waits for its last host, both towers pause for 3 s. Once on air, the first
    host is killed before it has sealed a batch, and comes back on its own disk. Its gap must be
    `down`.

    With --control, the towers do not pause.
    """
    enter_namespaces()
    cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=lambda name: "127.136.0.1")
    stall = TMP / "stall"
    cluster.start(*STORES, prefix=shim(STALL_FLAG=stall)).start().serving()
    # A run is stored only once its hosts are there. So the last dies while the store takes it.
    stall.touch()
    run = cluster.run("run", "--segments=9", "--set=deadline_ms=1000", "--wait=15")
    need(wait_for(lambda: "It is run" in run.said, 30), "the hosts were not mustered")
    cluster.kill("host-2")
    stall.unlink()
    need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, *TOWERS)
        time.sleep(3)
        cluster.signal(signal.SIGCONT, *TOWERS)
    cluster.start("host-2")
    run.on_air()
    cluster.kill("host-1")
    run.at(4)
    cluster.start("host-1")
    verdict = run.result()
    print(*verdict["reasons"])
    conclude(not silent_hosts(verdict), summary(verdict))


@fault_case("C37")
def test_a_kill_while_the_towers_pause_is_down():
    """Both towers pause for 1.2 s, which costs no slot. Near its end, two hosts are killed.
    They come back on their own disks, and their phones must be `down`, and never `in_doubt`.

    With --control, the towers do not pause.
    """
    cluster = LabCluster(3).start()
    faults = [] if CONTROL else on(TOWERS, Kind.PAUSE, 2.5, 3.7)
    faults += on("host-1", Kind.KILL, 3.65, 6) + on("host-2", Kind.KILL, 3.68, 6)
    verdict = cluster.rehearse("run", faults, "--segments=9")
    cluster.tell("run", verdict)
    conclude(
        not verdict["causes"].get("in_doubt"),
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("C4")
def test_a_death_before_air_time_is_down():
    """A host dies while `run` waits for a spare collector, and comes back on its own disk. Its
    gap must be `down`.
    """

    def rehearse(folder, before_air):
        cluster = bare_cluster(2, home=folder)
        time.sleep(2)
        cluster.kill("collector-3")
        run = cluster.run(
            "run", "--segments=10", "--receivers-per-host=2", "--wait=12", scenario=CROWD
        )
        if before_air:
            need(wait_for(lambda: "the cluster's run" in cluster.log("host-2"), 30), "no run came")
            # All but the spare are ready within a second. `run` then waits up to 5 s for it. It
            # would not start without a dead host, but takes 3 s to miss one that stands still.
            time.sleep(3)
            cluster.signal(signal.SIGSTOP, "host-2")
            cluster.start("collector-3")
            need(wait_for(lambda: "the run time is" in cluster.log("host-1"), 30), "no start came")
            cluster.kill("host-2", "collector-3")
            need("the run time is" not in cluster.log("host-2"), "host-2 had learnt the time")
            run.on_air()
        else:
            run.on_air()
            cluster.kill("host-2")
        run.at(3)
        cluster.start("host-2")
        run.result()
        verdict = verdict_of(run.out, "--cluster", cluster.path, "--wait=5")
        cluster.kill()
        return (
            verdict,
            (
                f"{verdict['verdict']}, {verdict['unreported']} unreported, absent"
                f" {verdict['absences']}"
            ),
        )

    (control, first), (struck, second) = rehearse(TMP / "a", False), rehearse(TMP / "b", True)
    finish(
        UNSURE if silent_hosts(control) else BUG if silent_hosts(struck) else RIGHT,
        f"killed on air: {first}. Killed during the wait: {second}",
    )


@fault_case("C40")
def test_a_death_with_a_tower_after_a_cut_is_down():
    """A host is cut off for 4 s, comes back, and delivers all that it owes. 2 s later it dies
    together with a tower, and both start again on their own disks. Its gap must be `down`, and
    never `in_doubt`.

    With --control, the tower lives.
    """
    cluster = LabCluster(2).start()
    faults = on("host-1", Kind.CUT, 1, 5) + on("host-1", Kind.KILL, 7.1, 9)
    faults += [] if CONTROL else on("tower-1", Kind.KILL, 7, 9)
    verdict = cluster.rehearse("run", faults, "--segments=11")
    cluster.tell("run", verdict)
    doubted = {row.segment for row in rows("run") if row.cause == "in_doubt"}
    conclude(not doubted, f"{verdict['verdict']}; in doubt {doubted}; {verdict['reasons'][-1:]}")


def restart_on_a_lossy_network(kills):
    KILLS = [(["host-1"], "kill", 2.1 + 4 * n, 3.6 + 4 * n) for n in range(kills)]

    verdict, rows = rehearse(
        [*KILLS, (["tower-2"], "kill", 1, 4 * kills + 3)],
        1,
        4 * kills + 4,
        settings=["plan_ahead=10"],
        network={"loss": 0 if CONTROL else 0.18, "delay_ms": 2},
        scenario=DATA / "one-group.toml",
    )
    harm = defaultdict(set)
    for row in rows:
        if not row.absent and row.cause not in ("none", "loss", "rank"):
            harm[row.cause].add(row.segment)
    conclude(
        verdict["verdict"] == "kept" and not harm,
        (
            f"{verdict['verdict']}; { {cause: sorted(found) for cause, found in harm.items()} }; "
            f"{verdict['reasons'][-1:]}"
        ),
    )


@fault_case("C50")
def test_a_restart_on_a_lossy_network_is_down():
    """On a network that loses 18% of its packets, which is promised to change no outcome, a
    run's only host is killed for 1.5 s, ten times, with one tower on air. Each gap must be
    `down`, and the run `kept`.

    With --control, the network loses nothing.
    """
    restart_on_a_lossy_network(10)


@fault_case("V12")
def test_also_on_a_kernel_without_the_eager_timer():
    SETSOCKOPT, TCP_RTO_MIN_US = 54, 45
    forbid(SETSOCKOPT, errno.ENOPROTOOPT, TCP_RTO_MIN_US)
    restart_on_a_lossy_network(6)


@fault_case("C7")
def test_dead_hosts_are_absent_beside_one_with_no_phone():
    """Dead hosts are absent, also if the cluster has a further host with no phone."""
    dead = faults(*((3, "kill", f"host-{n}", 4) for n in (1, 2)))
    runs = [
        Run(f"run-{hosts}", CROWD, "--segments=14", "--phones=2", f"--hosts={hosts}", dead)
        for hosts in (2, 3)
    ]
    control, struck = (
        f"{run.result()['verdict']}, {spoilt_by_segment(run.out).total()} present misses"
        for run in runs
    )
    finish(
        (
            UNSURE
            if spoilt_by_segment(runs[0].out)
            else BUG
            if spoilt_by_segment(runs[1].out)
            else RIGHT
        ),
        f"2 phones on 2 hosts: {control}. On 3 hosts: {struck}",
    )


@fault_case("H5")
def test_a_host_back_on_its_own_disk_proves_its_gap():
    """A host that comes back on its own disk must prove its gap `down`, in two cases."""
    # It dies in one run, and is repaired only after the next has been tried.
    cluster = bare_cluster(3)
    options = ["--receivers-per-host", 2, "--wait", 6]
    first = cluster.run("first", *options, scenario="segments = 8\n" + STAND)
    first.on_air()
    first.at(5)
    cluster.kill("host-2")
    first.wait()
    cluster.run("second", *options, "--min-hosts=2", scenario="segments = 3\n" + STAND).wait()
    cluster.start("host-2")
    time.sleep(4)
    late = verdict_of(first.out, "--cluster", cluster.path, "--wait", 10)
    cluster.kill()

    # It is killed again just after its return.
    run = Run("twice", "segments = 12\n" + STAND + fault(2, "kill", "host-1", 6), "--wait", 6)
    run.on_air()
    run.at(7.9)
    while (run.out / "logs/host-1.log").read_text().count("the run time is") < 2:
        if time.monotonic() > run.zero + 11:
            finish(UNSURE, "host-1 did not come back")
        time.sleep(0.001)
    host = run.pid_of("host-1")
    time.sleep(0.03)
    send([host], signal.SIGKILL)
    twice = run.result()
    finish(
        (
            BUG
            if any(silent_hosts(each) or "in_doubt" in harm(each) for each in (late, twice))
            else RIGHT
        ),
        (
            f"back after the next run: {late['verdict']}, {late['unreported']} unreported; "
            f"killed twice: {twice['verdict']}, {twice['unreported']} unreported"
        ),
    )


@fault_case("J101")
def test_a_restart_of_all_towers_and_hosts_leaves_no_doubt():
    """All towers and hosts restart at once. The hosts' disks know which blocks they had, so
    nothing may be in doubt, although the towers' last records died with them.
    """
    FAULTS = on(("tower-1", "tower-2", "host-1", "host-2"), Kind.KILL, 3.1, 3.3)

    verdict = LabCluster(2).start().rehearse("run", FAULTS, "--segments=8")
    conclude(
        not verdict["causes"].get("in_doubt"),
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("J208")
def test_a_replaced_run_has_no_rows_that_never_aired():
    """A host dies, and its run is replaced long before its end. Once the host is back, it must
    have no rows for the segments that never aired.
    """
    stall = TMP / "stall"
    cluster = small_cluster(2, FORTY_PHONES, supervised=False)
    cluster.start(*STORES, prefix=shim(STALL_FLAG=stall)).start()
    first = cluster.run("first", "--segments=200", "--wait=15").on_air()
    first.at(2)
    first.kill()
    # No run is replaced for a host that is known to be dead. So it dies while the store takes the
    # next.
    stall.touch()
    second = cluster.run("second", "--replace", "--segments=1", "--wait=30", "--force")
    need(wait_for(lambda: "Taking the air" in second.said, 30), "the second run did not get so far")
    cluster.kill("host-1")
    stall.unlink()
    need(
        wait_for(lambda: cluster.log("host-2").count("the cluster's run") == 2, 30), "no second run"
    )
    cluster.start("host-1")
    second.result()
    fetch = cluster.fetch("first", "--wait=3")
    need(fetch.status in (0, 1), f"no verdict: {fetch.said[-400:]}")
    unaired = sum(row.segment >= 100 for row in rows("first"))
    conclude(not unaired, f"{fetch.verdict}: {unaired} rows for segments that never aired")


@fault_case("O11")
def test_a_failed_first_start_leaves_the_gap_down():
    """A host that lost power was down, also if its first try to start again fails.

    Its port is taken for half a second at that time. With --control, it is free.
    """

    def trial(cluster):
        cluster.start().serving()
        run = cluster.run("match", "--segments=14", "--wait=10").on_air()
        time.sleep(3.5)
        cluster.kill("host-1")
        time.sleep(4)
        with contextlib.ExitStack() as held:
            if not CONTROL:
                held.enter_context(
                    socket.create_server(
                        (cluster.places["host-1"].address, cluster.places["host-1"].port)
                    )
                )
            cluster.start("host-1")
            time.sleep(0.5)
        need(run.finish().status in (0, 1), run.said)
        need(not silent_hosts(run.json), "a host has not given its own account")
        failed, down = run.json["causes"].get("failed", 0), run.json["absences"].get("down", 0)
        return failed == 0, f"{run.verdict}: {down} outcomes are down, and {failed} are failed"

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O12")
def test_a_gap_is_proved_after_the_cluster_was_off():
    """A host that comes back on its own disk must prove its gap `down`, also after the cluster
    was switched off.

    With --control, the other nodes keep running.
    """

    def trial(cluster):
        cluster.start().serving()
        match = cluster.run("match", "--segments=6", "--wait=5").on_air()
        time.sleep(4)
        cluster.kill("host-2")
        need(match.finish().verdict == "incomplete", f"the run was {match.verdict}")
        if not CONTROL:
            cluster.stop()
        cluster.start().serving()
        fetched = cluster.fetch("match", "--wait=15")
        lacking = fetched.json.get("unreported")
        need(lacking is not None, fetched.said)
        return (
            not silent_hosts(fetched.json),
            (
                f"host-2 is back on its own disk: {fetched.verdict}, with {lacking} of 240 outcomes"
                " unreported"
            ),
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("P5")
def test_a_power_cut_that_spares_the_towers_is_no_miss():
    """All machines but the towers lose power for 3 s. The towers send every slot, so dead
    phones are no misses.
    """
    struck = each("host", 1, 3) + each("store", 1, 3) + each("collector", 1, 3)
    report, found = rehearse([(struck, "power", 5, 8)], 3, 20, ["plan_ahead=10"])
    blamed = sum(not row.absent and row.cause in ("off_air", "feed") for row in found)
    print("The verdict:", report["verdict"], report["reasons"])
    print(f"{blamed} outcomes of dead hosts count as present misses")
    sys.exit(report["verdict"] == "broken")
