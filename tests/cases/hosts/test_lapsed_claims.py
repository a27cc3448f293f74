"""Phones move on what a host really played, whatever its probe says."""

import collections
import os
import signal
import time

from cases.harness.case import conclude, need
from cases.harness.commands import rows, summary
from cases.harness.processes import children, family, send
from cases.harness.runs import Run
from cases.hosts.test_stalled_cores import BusyLoops
from cases.marks import fault_case

# No phone loses a packet, so each outcome with no layer is a fault's.
LOSSLESS = """
segments = 9
budget = 40
video.layer_packets = [10]
group = [{ name = "stand", phones = 90, target_layer = 1, loss = 0 }]
"""
LAYOUT = "--hosts=3", "--receivers-per-host=1", "--stand-ins=always"


def stutter(run, host, from_s, to_s):
    """Each stop is far too short to pass for a loss."""
    pids = family(run.pid_of(host))
    run.at(from_s)
    while time.monotonic() < run.zero + to_s:
        send(pids, signal.SIGSTOP)
        time.sleep(0.1)
        send(pids, signal.SIGCONT)
        time.sleep(0.3)


def conclude_from_the_outages(run):
    verdict = run.result()
    out = collections.defaultdict(set)
    for row in rows(run.out):
        if row.absent or not row.layer:
            out[row.phone].add(row.segment)
    need(out or verdict["stood_in"], "the fault did not bite")
    too_long = sum(any({s + 1, s + 2} <= some for s in some) for some in out.values())
    conclude(too_long == 0, f"{too_long} phones were out for over two segments; {summary(verdict)}")


@fault_case("Q103")
def test_others_stand_in_for_a_host_that_keeps_stopping_briefly():
    run = Run("run", LOSSLESS, *LAYOUT).on_air()
    stutter(run, "host-1", 1.5, 8.5)
    conclude_from_the_outages(run)


@fault_case("Q201")
def test_a_stand_in_that_keeps_stopping_briefly_gives_up_its_guests():
    loss = '--set=fault=[{at_s=0.2,action="kill",node="host-1",for_s=9}]'
    run = Run("run", LOSSLESS, *LAYOUT, loss).on_air()
    stutter(run, "host-2", 4.2, 9.5)
    conclude_from_the_outages(run)


@fault_case("Q204", cores=3)
def test_others_stand_in_for_receivers_that_get_no_time_although_their_host_does():
    """Only the receivers are moved to the busy core, so no probe can tell."""
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    loops = BusyLoops({core}, on_each=12)
    run = Run("run", LOSSLESS, *LAYOUT, "--phones=30000").on_air()
    for receiver in children(run.pid_of("host-1")):
        os.sched_setaffinity(receiver, {core})
        os.sched_setscheduler(receiver, os.SCHED_IDLE, os.sched_param(0))
    run.at(1.5)
    with loops.burst():
        run.at(8.5)
    conclude_from_the_outages(run)
