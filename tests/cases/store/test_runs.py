"""One run follows another, whatever the clocks and backups say."""

import contextlib
import re
import shutil
import signal
import sqlite3
import sys
import time

from cases.harness.case import BUG, CONTROL, RIGHT, TMP, conclude, need, wait_for
from cases.harness.cluster import (
    FORTY_PHONES,
    FOUR_PHONES,
    STORES,
    TOWERS,
    TWO_GROUPS,
    small_cluster,
)
from cases.harness.commands import run_id
from cases.harness.lab import LabCluster
from cases.harness.shim import shim
from cases.marks import fault_case


@fault_case("B260")
def test_a_tower_with_a_forgotten_run_on_air_joins_the_next():
    """One tower is down while all other nodes lose their disks in mid-run, so it alone knows a
    run that is still under way. The next run has a lower serial, since its operator's clock is
    an hour behind. The store restarts, the tower returns, and then a host restarts. The new run
    must keep the air.

    With --control, the clocks agree.
    """
    LONG = "--segments=2000"

    def times_said(name, words):
        return cluster.log(name).count(words)

    def start_and_await(name, words):
        before = times_said(name, words)
        cluster.start(name)
        need(wait_for(lambda: times_said(name, words) > before, 60), f"{name} never said '{words}'")

    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    others = [name for name in cluster.names if name != "tower-2"]
    lost = cluster.run("lost", LONG, prefix=shim(CLOCK_SHIFT_S=0 if CONTROL else 3600)).on_air()
    lost.at(2)
    lost.kill()
    cluster.kill()
    cluster.wipe(*others)
    run = cluster.start(*others).serving().run("match", LONG).on_air()
    cluster.kill(*STORES)
    cluster.start(*STORES).serving()
    start_and_await("tower-2", "the run time is")
    cluster.kill("host-1")
    start_and_await("host-1", "is the cluster's run")
    ended = wait_for(lambda: "has taken the air" in run.said, 10)
    taken = run_id("lost") in cluster.log("tower-1").rpartition(run_id("match"))[2]
    conclude(
        not ended and not taken, f"the new run ended: {ended}; tower-1 took the lost one: {taken}"
    )


@fault_case("B261")
def test_two_runs_with_one_serial_are_told_apart():
    """An operator's clock was once an hour ahead, so serials now rise by one. One tower is away
    while the other nodes are restored from a backup that lacks the last run. So the next run
    gets that run's serial. The tower returns in mid-run, and must join it.

    With --control, the backup lacks two runs, so the serials differ.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    others = [name for name in cluster.names if name != "tower-2"]
    cluster.run("early", "--segments=1", prefix=shim(CLOCK_SHIFT_S=3600)).result()
    cluster.stop(*others)
    for name in others:
        shutil.copytree(cluster.data(name), TMP / "backup" / name)
    cluster.start().serving()
    for number in range(2 if CONTROL else 1):
        cluster.run(f"lost-{number}", "--segments=1").result()
    cluster.stop()
    cluster.wipe(*others)
    shutil.copytree(TMP / "backup", TMP / "data", dirs_exist_ok=True)
    run = cluster.start(*others).serving().run("match", "--segments=2000").on_air()
    cluster.start("tower-2")
    joined = wait_for(lambda: run_id("match") in cluster.log("tower-2"), 20)
    need(run.status is None, "the run is over")
    last = [line for line in cluster.log("tower-2").splitlines() if "the cluster's run" in line][-1]
    conclude(joined, f"run {run_id('match')} is on air, and the tower last said: {last}")


@fault_case("J220")
def test_a_tower_with_a_forgotten_run_joins_the_next():
    """One tower is away while all other nodes lose their disks, so it alone knows the last run.
    The next run has a lower serial, since its operator's clock is an hour behind. The tower
    returns in mid-run, once from its disk and once from a pause. It must join that run, and not
    end it.

    With --control, the clocks agree.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    others = [name for name in cluster.names if name != "tower-2"]

    def runs_taken():
        return cluster.log("tower-2").count("is the cluster's run")

    def trial(name, leave, come_back, runs_to_take):
        ahead = shim(CLOCK_SHIFT_S=0 if CONTROL else 3600)
        lost = cluster.run(f"lost-{name}", "--segments=1", prefix=ahead).finish()
        need(lost.status == 0, f"no first run: {lost.verdict}")
        leave()
        cluster.kill(*others)
        cluster.wipe(*others)
        cluster.start(*others).serving()
        before = runs_taken()
        run = cluster.run(name, "--segments=3").on_air()
        come_back()
        run.finish()
        if run.status != 0:
            conclude(False, f"back from its {name}: status {run.status}, {run.verdict}")
        if not wait_for(lambda: runs_taken() >= before + runs_to_take, 20):
            conclude(False, f"back from its {name}, it never joined the run")

    trial("disk", lambda: cluster.kill("tower-2"), lambda: cluster.start("tower-2"), 2)
    trial(
        "pause",
        lambda: cluster.signal(signal.SIGSTOP, "tower-2"),
        lambda: cluster.signal(signal.SIGCONT, "tower-2"),
        1,
    )
    conclude(True, "both runs were kept, and the tower joined them")


@fault_case("O30")
def test_a_run_starts_on_a_restored_store_with_a_slow_clock():
    """All three members are restored from a backup, by the manual's steps. An operator whose
    wall clock is an hour behind that of the last run's operator must still be able to start a
    run.

    With --control, the clocks agree.
    """
    SHORT = ("--segments=1", "--wait=10")

    def trial(cluster):
        cluster.start().serving().stop(*STORES)
        cluster.back_up(*STORES)
        cluster.start().serving()
        ahead = shim(CLOCK_SHIFT_S=0 if CONTROL else 3600)
        need(cluster.run("first", *SHORT, prefix=ahead).finish().status == 0, "no first run")

        cluster.stop(*STORES)
        cluster.restore(*STORES)
        cluster.start().serving()
        for number in range(3):
            run = cluster.run(f"next-{number}", *SHORT).finish()
            if run.status != 4:
                return run.status == 0, f"try {number + 1}: {run.verdict}"
        return False, f"three runs in a row end with status 4: {run.verdict}"

    conclude(*trial(small_cluster(1, FORTY_PHONES)))


@fault_case("O52")
def test_a_restored_store_forgets_an_old_runs_plans():
    """All three members are restored from a backup while a later run is on air. Once that run
    has been whole and five more have followed, the store must have none of its plans.

    With --control, the members only restart.
    """
    SHORT = "--segments=1", "--set=segment_ms=250"

    def plans_in(run):
        with contextlib.closing(
            sqlite3.connect(f"file:{run}/plans.db?mode=ro", uri=True)
        ) as database:
            return database.execute("SELECT count(*) FROM plans").fetchone()[0]

    def plans_of_match(cluster):
        return sum(run_id("match") in key for key in cluster.ledger("store-1"))

    def trial(cluster):
        cluster.start().serving().stop(*STORES)
        for name in STORES:
            shutil.copytree(cluster.data(name), TMP / "backup" / name)
        run = (
            cluster.start().serving().run("match", "--segments=12", "--set=plan_ahead=20").on_air()
        )
        need(wait_for(lambda: plans_in(run.out) == 12, 20), "the plans were not copied")
        cluster.stop(*STORES)
        if not CONTROL:
            cluster.wipe(*STORES)
            shutil.copytree(TMP / "backup", TMP / "data", dirs_exist_ok=True)
        cluster.start().serving()
        run.result()
        need(cluster.fetch("match").verdict == "kept", "the match is not whole")
        for later in range(5):
            cluster.run(f"later-{later}", *SHORT).result()
        need(run_id("match") not in cluster.runs(), "it is still listed")
        gone = wait_for(lambda: plans_of_match(cluster) == 0, 8, 0.5)
        return gone, f"the store has {plans_of_match(cluster)} plans of a run that it does not list"

    conclude(*trial(small_cluster(1, FORTY_PHONES)))


@fault_case("O8")
def test_a_deleted_run_does_not_come_back():
    """A run that was collected and deleted must not come back as one that is not collected.

    With --control, store-3 comes back before the cluster is restarted, and has time to catch
    up.
    """

    def trial(cluster):
        cluster.start().serving()
        match = cluster.run("match", "--segments=4").on_air()
        cluster.kill("store-3")
        need(match.finish().status in (0, 1), match.said)
        run = run_id("match")
        for number in range(5):
            need(
                cluster.run(f"later-{number}", "--segments=1").finish().status in (0, 1),
                "a run failed",
            )
        need(run not in cluster.runs(), "the run was not deleted")
        if CONTROL:
            cluster.start("store-3").serving()
            time.sleep(5)
        cluster.stop()
        cluster.start().serving()

        before = cluster.runs()
        if run not in before:
            return True, "the deleted run stayed away"
        fetched = cluster.fetch("again", "--run", run, "--wait=5")
        pushed_out = len(before.keys() - cluster.runs().keys())
        lost = fetched.json.get("unreported")
        return (
            lost == 0,
            (
                f"the deleted run is listed with collected = {before[run]['collected']}, and is"
                f" fetched as {fetched.verdict}: {lost} of 160 outcomes unreported. That pushed"
                f" {pushed_out} whole run off the list"
            ),
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("R11")
def test_a_fast_clock_does_not_erase_the_next_run():
    """After four runs from an operator whose clock is an hour ahead, the next is erased at once."""

    def trial():
        cluster = LabCluster(2).start()
        for number in range(4):
            cluster.rehearse(
                f"earlier-{number}", [], "--segments=1", prefix=shim(CLOCK_SHIFT_S=3600)
            )
        cluster.rehearse("latest", [], "--segments=3")
        time.sleep(2)
        run = run_id("latest")
        cluster.fetched("default")
        print(f"a new directory gets the latest run: {run_id('default') == run}")
        fresh = cluster.fetched("fresh", f"--run={run}", wait_s=3)
        print(f"the latest run, fetched by its id: {fresh.get('verdict') or fresh['error']}")
        return RIGHT if fresh.get("unreported") == 0 else BUG

    sys.exit(trial())


@fault_case("S13")
def test_a_slow_clock_does_not_erase_its_own_run():
    """After four runs, a fifth is started from a machine whose clock is an hour behind.

    It is the latest run and the last one collected, so the cluster must keep it.
    """

    def trial(cluster):
        cluster.start()
        cluster.serving()
        for number in range(1, 6):
            clock = shim(CLOCK_SHIFT_S=-3600) if number == 5 else ()
            run = cluster.run(
                f"run-{number}", "--segments=1", f"--set=name=run {number}", prefix=clock
            )
            need(run.finish(30).status == 0, "a run was not kept")
        listed = [run["name"] for run in cluster.runs().values()]
        latest = cluster.launch("report", TMP / "latest").finish(40).json.get("name")
        return latest == "run 5", f"the cluster lists {listed}, and gives {latest} as its latest"

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("S5")
def test_a_flipped_serial_costs_no_later_run():
    """One bit flips in the `serial` of a dead tower's run.json. It comes back during the next
    run.

    That run, and those after it, must be kept.
    """

    def trial(cluster):
        cluster.start()
        cluster.serving()
        need(cluster.run("first").finish(60).status == 0, "the first run was not kept")
        cluster.kill("tower-1")
        file = cluster.data("tower-1") / "run.json"
        text = bytearray(file.read_bytes())
        text[re.search(rb'"serial": ?', text).end()] ^= 2  # 1 becomes 3.
        file.write_bytes(text)

        second = cluster.run("second", "--segments=12", "--wait=10").on_air()
        time.sleep(2)
        cluster.start("tower-1")
        if second.finish(45).status == 0:
            return True, "the run on air was kept"

        cluster.kill(*TOWERS)
        for name in TOWERS:
            cluster.wipe(name)
        cluster.start()
        third = cluster.run("third", "--wait=15").finish(45)
        return (
            False,
            (
                f"the run on air is {second.verdict}, with {second.json.get('unreported')} of 960"
                f" outcomes unreported. The next, after both towers were wiped: {third.verdict}"
            ),
        )

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("S8")
def test_a_start_that_fails_halfway_blocks_no_later_one():
    """A run is started from a machine whose clock is a day ahead. The next start fails halfway,
    because two store disks hang for a while. After that, `run` must work again.
    """

    def trial(cluster):
        flag = TMP / "stall"
        cluster.start("store-2", "store-3", prefix=shim(STALL_FLAG=flag))
        cluster.start()
        cluster.serving()
        first = cluster.run("first", prefix=shim(CLOCK_SHIFT_S=86400)).finish(60)
        need(first.status == 0, "the first run was not kept")

        time.sleep(3)
        flag.touch()
        need(
            cluster.run("second", "--wait=3").finish(30).status == 4, "the second run did not fail"
        )
        flag.unlink()
        need(cluster.serves(), "the store did not come back")

        third = cluster.run("third", "--wait=5").finish(60)
        if third.status is None:
            return False, "`run --wait 5` has not ended after 60 s, on a sound cluster"
        return third.status == 0, f"the third run: {third.verdict}"

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("M503")
def test_a_lost_collector_locks_out_no_run():
    """With a collector gone, a long run that hosts still owe must lock out no run once fetched."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    # The large plan_ahead only saves waiting for 5,000 segments.
    cluster.run("long", "--segments=5010", "--set=plan_ahead=5010", "--best-effort").on_air(
        100
    ).kill()
    cluster.fetch("long", "--wait=1")
    cluster.run("second", "--replace", "--segments=1").result()
    cluster.kill("collector-3")
    fetch = cluster.fetch("long", "--wait=1")
    need("verdict" in fetch.json, fetch.said)
    third = cluster.run("third", "--segments=1")
    conclude(third.goes_on_air(), fetch.said + third.said)


@fault_case("V28")
def test_a_forgotten_run_does_not_return_by_a_tower_and_a_host_that_start_first():
    """As B260, but the site restarts, and the tower with the lost run meets a host before any
    other node is back.

    With --control, the clocks agree.
    """

    def has_taken_the_lost_run(name):
        return run_id("lost") in cluster.log(name).rpartition(run_id("match"))[2]

    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    others = [name for name in cluster.names if name != "tower-2"]
    ahead = shim(CLOCK_SHIFT_S=0 if CONTROL else 3600)
    cluster.run("lost", "--segments=2000", prefix=ahead).on_air().kill()
    cluster.kill()
    cluster.wipe(*others)
    cluster.start(*others).serving().run("match", "--segments=2000").on_air().kill()
    cluster.kill()
    cluster.start("tower-2", "host-1")
    wait_for(lambda: has_taken_the_lost_run("host-1"), 10)
    cluster.start().serving()
    taken = wait_for(lambda: has_taken_the_lost_run("tower-1"), 10)
    conclude(not taken, f"tower-1 took the lost run: {taken}")
