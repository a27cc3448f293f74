"""Phones are charged for their own time, and not for a core that was taken from them."""

import contextlib
import os
import signal
import time
from collections.abc import Iterator

from cases.harness.case import conclude, few_cores, need, wait_for
from cases.harness.commands import harm, rows, summary
from cases.harness.processes import children, send, start, states_of
from cases.harness.runs import Run
from cases.marks import fault_case

# With a dense code, its one layer takes it tens of milliseconds.
DEAR_PHONE = """
budget = 1120
spread_ms = 0
video.layer_packets = [1100]
coding.scheme = "plain"
group = [{ name = "alone", phones = 1, target_layer = 1, loss = 0 }]
"""


class BusyLoops:
    """They stand still except in a burst."""

    def __init__(self, cores: set[int], on_each: int) -> None:
        loop = "sh", "-c", "kill -STOP $$; while :; do :; done"
        self._pids = [
            start(["taskset", "--cpu-list", core, *loop]).pid for core in [*cores] * on_each
        ]
        need(wait_for(lambda: all(states_of(pid) == "T" for pid in self._pids), 30), "no loops")

    @contextlib.contextmanager
    def burst(self) -> Iterator[None]:
        send(self._pids, signal.SIGCONT)
        yield
        send(self._pids, signal.SIGSTOP)


@fault_case("KA9", alone=True)
def test_bursts_that_take_every_core_cost_a_fitted_crowd_nothing() -> None:
    """A burst outlasts the margin eight times, and a segment twice."""
    few_cores()
    loops = BusyLoops(os.sched_getaffinity(0), on_each=20)
    scenario = """
segments = 28
segment_ms = 200
deadline_ms = 200
spread_ms = 150
plan_ahead = 30
budget = 120
video.layer_kbps = [300, 1000, 2000]
group = [{ name = "stand", phones = 3000000, target_layer = 3, loss = [0.05, 0.2] }]
"""
    run = Run("run", scenario, "--fit").on_air()
    for begin in (0.42, 2.03, 3.64):
        run.at(begin)
        with loops.burst():
            run.at(begin + 0.4)
    verdict = run.result()
    conclude(
        not harm(verdict) and not any(verdict["absences"].values()),
        f"{summary(verdict)}; retried {verdict.get('retried')}",
    )


@fault_case("KA10b")
def test_no_try_counts_after_the_deadline() -> None:
    """In every other segment, the phone loses its core in mid-decode until just past that."""
    others, core = min(os.sched_getaffinity(0)), max(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {others})
    loops = BusyLoops({core}, on_each=8)
    run = Run("run", DEAR_PHONE, "--segments=6", "--force").on_air()
    (receiver,) = children(run.pid_of("host-1"))
    os.sched_setaffinity(receiver, {core})
    os.sched_setscheduler(receiver, os.SCHED_IDLE, os.sched_param(0))
    held = set()
    for segment in (0, 2, 4):
        run.at(segment + 0.9)
        need(wait_for(lambda: states_of(receiver) == "R", 0.5, 0.001), "no decode was seen")
        time.sleep(0.002)
        with loops.burst():
            run.at(segment + 1.9)
            if states_of(receiver) == "R":
                held.add(segment)
            run.at(segment + 2.02)
    run.result()
    decoded = {segment for segment, _, layer, *_ in rows(run.out) if layer}
    need(held and decoded - held, f"it was held in segments {held}, and decoded {decoded}")
    conclude(not decoded & held, f"{len(decoded & held)} of {len(held)} counted after the deadline")


@fault_case("KA10c")
def test_a_phone_that_is_slow_by_itself_is_played_once() -> None:
    """It has a margin of 4 ms, and a second in which it could be played again."""
    verdict = Run("run", DEAR_PHONE, "--segments=3", "--set=deadline_ms=4", "--force").result()
    conclude(
        harm(verdict) == {"missed": 3} and verdict["retried"] == 0,
        f"{summary(verdict)}; {verdict['retried']} were played again",
    )
