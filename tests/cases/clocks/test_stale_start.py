"""A host that begins in the past changes nothing that its predecessor did."""

import resource
import signal
import time

from cases.harness.case import CONTROL, conclude, need, wait_for
from cases.harness.cluster import FORTY_PHONES, STORES, small_cluster
from cases.harness.commands import rows, sets
from cases.harness.processes import children, send
from cases.harness.shim import OwnClock
from cases.marks import fault_case

FREEZE = 6
SHORTER_FREEZE = 4
FREEZE_BEYOND_THE_PLANS = 10
LONG_PAUSE = 5


@fault_case("V413")
def test_acknowledged_outcomes_outlast_a_stale_tower():
    """Tower 1 freezes with its clock. As it thaws, host 1 is replaced on an empty disk, and all
    others who know the time pause for 0.8 s. Segments 2 to 5 were acknowledged long before.

    With --control, the tower's clock goes on while it is stopped.
    """
    clock = OwnClock()
    cluster = small_cluster(2, FORTY_PHONES, prefix=lambda n: clock.prefix * (n == "tower-1"))
    run = cluster.start().serving().run("match", "--segments=12", "--wait=10").on_air()
    run.at(1.5)
    cluster.signal(signal.SIGSTOP, "tower-1")
    time.sleep(FREEZE + 0.01)
    clock.put_forward(0 if CONTROL else -FREEZE)
    cluster.await_reports()
    before = [row for row in rows(run.out) if row.phone % 2 == 0 and row.layer > 0]
    need(before, "nothing was reported")
    others = ("tower-2", "host-2", *STORES)
    run.process.send_signal(signal.SIGSTOP)
    cluster.signal(signal.SIGSTOP, *others)
    cluster.kill("host-1")
    cluster.wipe("host-1")
    cluster.start("host-1")
    cluster.signal(signal.SIGCONT, "tower-1")
    time.sleep(0.8)
    cluster.signal(signal.SIGCONT, *others)
    run.process.send_signal(signal.SIGCONT)
    run.result()
    after = {row[:2]: row for row in rows(run.out)}
    changed = [after.get(row[:2]) for row in before if after.get(row[:2]) != row]
    conclude(
        not changed,
        f"{run.verdict}; {len(changed)} of {len(before)} exported decodes changed: {changed[:1]}",
    )


@fault_case("V414")
def test_a_kill_before_the_correction_does_not_hide_a_crash():
    """Tower 1 freezes with its clock, and thaws as host 1 crashes. All others who know the time
    pause meanwhile. The host's next process takes the tower's time, and is then killed.

    With --control, the tower's clock goes on while it is stopped.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    clock = OwnClock()
    cluster = small_cluster(2, FORTY_PHONES, prefix=lambda n: clock.prefix * (n == "tower-1"))
    run = cluster.start().serving().run("match", "--segments=11", "--wait=10").on_air()
    run.at(1.5)
    cluster.signal(signal.SIGSTOP, "tower-1")
    time.sleep(SHORTER_FREEZE + 0.01)
    clock.put_forward(0 if CONTROL else -SHORTER_FREEZE)
    others = ("tower-2", "host-2", *STORES)
    run.process.send_signal(signal.SIGSTOP)
    cluster.signal(signal.SIGSTOP, *others)
    send(children(cluster.nodes["host-1"].pid), signal.SIGABRT)
    cluster.signal(signal.SIGCONT, "tower-1")
    need(wait_for(lambda: cluster.log("host-1").count("the run time is") > 1, 20), "no time")
    time.sleep(0.2)
    cluster.kill("host-1")
    cluster.signal(signal.SIGCONT, *others)
    run.process.send_signal(signal.SIGCONT)
    time.sleep(1.5)
    cluster.start("host-1")
    verdict = run.result()
    conclude(
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("V481")
def test_acknowledged_outcomes_outlast_a_long_stay_in_the_past():
    """As V413, but the others pause for 5 s. The new process plays some turns in the past, and
    is killed before its correction.

    With --control, the tower's clock goes on while it is stopped.
    """
    clock = OwnClock()
    cluster = small_cluster(2, FORTY_PHONES, prefix=lambda n: clock.prefix * (n == "tower-1"))
    cluster.start().serving()
    run = cluster.run("match", "--segments=16", "--wait=20", *sets(plan_ahead=8)).on_air()
    run.at(1.5)
    cluster.signal(signal.SIGSTOP, "tower-1")
    time.sleep(FREEZE + 0.01)
    clock.put_forward(0 if CONTROL else -FREEZE)
    cluster.await_reports()
    before = [row for row in rows(run.out) if row.phone % 2 == 0 and row.layer > 0]
    need(before, "nothing was reported")
    others = ("tower-2", "host-2", *STORES)
    run.process.send_signal(signal.SIGSTOP)
    cluster.signal(signal.SIGSTOP, *others)
    cluster.kill("host-1")
    cluster.wipe("host-1")
    cluster.start("host-1")
    cluster.signal(signal.SIGCONT, "tower-1")
    time.sleep(LONG_PAUSE)
    cluster.kill("host-1")
    cluster.signal(signal.SIGCONT, *others)
    run.process.send_signal(signal.SIGCONT)
    cluster.start("host-1")
    run.result()
    after = {row[:2]: row for row in rows(run.out)}
    changed = [after.get(row[:2]) for row in before if after.get(row[:2]) != row]
    conclude(
        not changed,
        f"{run.verdict}; {len(changed)} of {len(before)} exported decodes changed: {changed[::20]}",
    )


@fault_case("V500")
def test_acknowledged_outcomes_outlast_a_stale_tower_that_runs_out_of_plans():
    """As V413, but the others pause for 8.5 s, and the stale tower runs out of plans meanwhile.
    The new process lives to be corrected.

    With --control, the tower's clock goes on while it is stopped.
    """
    clock = OwnClock()
    cluster = small_cluster(2, FORTY_PHONES, prefix=lambda n: clock.prefix * (n == "tower-1"))
    cluster.start().serving()
    run = cluster.run("match", "--segments=23", "--wait=20", *sets(plan_ahead=4)).on_air()
    run.at(1.5)
    cluster.signal(signal.SIGSTOP, "tower-1")
    time.sleep(FREEZE_BEYOND_THE_PLANS + 0.01)
    clock.put_forward(0 if CONTROL else -FREEZE_BEYOND_THE_PLANS)
    cluster.await_reports()
    before = [row for row in rows(run.out) if row.phone % 2 == 0 and row.layer > 0]
    need(before, "nothing was reported")
    others = ("tower-2", "host-2", *STORES)
    run.process.send_signal(signal.SIGSTOP)
    cluster.signal(signal.SIGSTOP, *others)
    cluster.kill("host-1")
    cluster.wipe("host-1")
    cluster.start("host-1")
    cluster.signal(signal.SIGCONT, "tower-1")
    time.sleep(8.5)
    cluster.signal(signal.SIGCONT, *others)
    run.process.send_signal(signal.SIGCONT)
    run.result()
    after = {row[:2]: row for row in rows(run.out)}
    changed = [after.get(row[:2]) for row in before if after.get(row[:2]) != row]
    conclude(
        not changed,
        f"{run.verdict}; {len(changed)} of {len(before)} exported decodes changed: {changed[::20]}",
    )


@fault_case("Z401")
def test_a_leap_of_the_boot_clock_does_not_hide_a_crash():
    """Host 1's boot clock leaps 3 s ahead with no pause, and the host crashes 0.3 s later.

    With --control, its clock does not leap.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    clock = OwnClock()
    cluster = small_cluster(2, FORTY_PHONES, prefix=lambda n: clock.prefix * (n == "host-1"))
    run = cluster.start().serving().run("match", "--segments=7", "--wait=10").on_air()
    run.at(2.5)
    clock.put_forward(0 if CONTROL else 3)
    time.sleep(0.3)
    send(children(cluster.nodes["host-1"].pid), signal.SIGABRT)
    verdict = run.result()
    conclude(
        verdict["causes"].get("failed") and not verdict["absences"].get("paused"),
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )
