"""What no tower sent is `off_air`, and `run` says so."""

import collections
import signal
import time

from cases.harness.case import (
    BUG,
    CONTROL,
    CROWD,
    DATA,
    RIGHT,
    UNSURE,
    conclude,
    few_cores,
    finish,
    need,
    wait_for,
)
from cases.harness.cluster import TOWERS, small_cluster
from cases.harness.commands import fault, faults, harm, rows, summary
from cases.harness.runs import STAND, Run
from cases.marks import fault_case


@fault_case("C24")
def test_run_says_so_at_once_with_a_spread():
    """Both towers stop at 2 s, so segment 4 lacks slots from about 4 s on. `run` must say so
    within a second of that, also where a spread keeps segment 3 on air.

    With --control, there is no spread.
    """
    cluster = small_cluster(1, DATA / "one-group.toml", supervised=False).start()
    spread = f"--set=spread_ms={0 if CONTROL else 3000}"
    run = cluster.run("run", "--segments=12", "--set=deadline_ms=4000", spread).on_air()
    run.at(2)
    cluster.signal(signal.SIGSTOP, *TOWERS)
    need(wait_for(lambda: "air from segment" in run.said, 9), "it never said so")
    said_at = time.monotonic() - run.zero
    conclude(said_at < 5.6, f"at {said_at:.1f} s: {run.said.splitlines()[-1]}")


@fault_case("J260")
def test_run_says_so_at_once_before_a_spread_block_ends():
    """As C24, but the towers stop before they have sent the end of segment 3, which is not due
    until 6 s. Segment 4 lacks slots from 4 s on, and `run` must say so within a second of that.
    """
    cluster = small_cluster(1, DATA / "one-group.toml", supervised=False).start()
    spread = "--set=spread_ms=3000"
    run = cluster.run("run", "--segments=12", "--set=deadline_ms=4000", spread).on_air()
    run.at(1.75)
    cluster.signal(signal.SIGSTOP, *TOWERS)
    need(wait_for(lambda: "air from segment" in run.said, 9), "it never said so")
    said_at = time.monotonic() - run.zero
    conclude(said_at < 5.6, f"at {said_at:.1f} s: {run.said.splitlines()[-1]}")


@fault_case("C5")
def test_no_fault_of_the_hosts_excuses_cut_towers():
    """Both towers are `cut` for 6 s. Those segments are `off_air`, and a fault of the hosts
    cannot excuse them.
    """

    def towers(action):
        return [(3, action, f"tower-{n}", 6) for n in (1, 2)]

    hosts = [(3.2, "kill", f"host-{n}", 5.8) for n in (1, 2)]
    trials = {
        "towers cut": towers("cut"),
        "towers cut, hosts killed": towers("cut") + hosts,
        "towers paused, hosts killed": towers("pause") + hosts,
    }
    runs = [
        Run(f"run-{n}", CROWD, "--segments=14", "--hosts=2", faults(*struck))
        for n, struck in enumerate(trials.values())
    ]
    alone, both, control = verdicts = [run.result() for run in runs]
    figure = "; ".join(
        f"{name}: {v['verdict']}, feed {v['causes'].get('feed', 0)}, off_air"
        f" {v['causes'].get('off_air', 0)}"
        for name, v in zip(trials, verdicts)
    )
    if control["verdict"] != "broken" or alone["verdict"] != "broken":
        finish(UNSURE, figure)
    finish(BUG if both["verdict"] == "kept" or alone["causes"].get("feed") else RIGHT, figure)


@fault_case("C6")
def test_paused_hosts_are_off_air_too():
    """Segments that no tower sent are `off_air`, also on hosts that were paused meanwhile."""
    towers = [(3, "kill", f"tower-{n}", 7) for n in (1, 2)]
    pause = [(4, "pause", "host-1", 6)]
    run = Run("run", CROWD, "--segments=14", "--hosts=2", faults(*towers, *pause))
    run.result()
    # Nothing of segments 6 to 8 was sent. host-2 is the control.
    causes = [
        collections.Counter(
            absent or cause
            for segment, phone, _, cause, absent in rows(run.out)
            if 6 <= segment <= 8 and phone % 2 == host
        )
        for host in (0, 1)
    ]
    figure = (
        f"segments 6 to 8 on the paused host: {dict(causes[0])}; on the other: {dict(causes[1])}"
    )
    finish(
        (
            UNSURE
            if set(causes[1]) != {"off_air"}
            else RIGHT
            if set(causes[0]) == {"off_air"}
            else BUG
        ),
        figure,
    )


@fault_case("H11", cores=6)
def test_dead_towers_are_not_blamed_on_redialling():
    """While both towers are dead, the cause must be `off_air`, and not the hosts' own
    redialling.
    """
    scenario = "segments = 16\n" + STAND
    towers = fault(3, "kill", "tower-1", 10) + fault(3, "kill", "tower-2", 10)
    hosts = 30 * few_cores()
    options = ["--hosts", hosts, "--phones", 40 * hosts, "--force"]
    run = Run("dead", scenario + towers, *options)
    causes, counts = harm(run.result()), run.counts()
    if blamed := sum(counts[segment, "missed"] for segment in range(6, 12)):
        finish(BUG, f"{blamed} outcomes are `missed` in segments that no tower sent: {causes}")
    if causes.get("missed", 0) <= causes.get("off_air", 0) // 50:
        need(causes.get("off_air"), "nothing was off air")
        finish(RIGHT, f"{hosts} hosts, with the towers dead: {causes}")
    # The control tells whether the misses are the machine's.
    control = Run("calm", scenario, *options).result()
    need(not harm(control), f"the machine is too busy: {summary(control)}")
    finish(BUG, f"{hosts} hosts miss nothing in calm; with the towers dead: {causes}")
