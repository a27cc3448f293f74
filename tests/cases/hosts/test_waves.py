"""Receivers that share a core take turns."""

import collections
import signal
import time

from cases.harness.case import CONTROL, KESTREL, NOT_HERE, conclude, finish, need
from cases.harness.commands import SPOILT, fault, harm, rows, sets, summary
from cases.harness.processes import children, family, send, words_of
from cases.harness.runs import Run
from cases.marks import fault_case


@fault_case("S321")
def test_a_short_cut_costs_many_receivers_to_a_core_nothing():
    """Cuts of 1.2 s that take the end of a block must cost no outcome."""
    cuts = "".join(
        fault(at_s, "cut", host, 1.2) for at_s in (1.9, 4.93) for host in ("host-1", "host-2")
    )
    options = [*sets(budget=975, spread_ms=950), "--segments", 7, "--receivers-per-host", 40]
    run = Run("run", KESTREL.read_text() + cuts, *options, "--phones", 2_000_000, "--fit")
    if run.wait() not in (0, 1):
        finish(NOT_HERE, f"this machine could not air it: {run.said[-400:]}")
    verdict = run.result()
    conclude(not harm(verdict), summary(verdict))


@fault_case("V162", cores=4)
def test_a_receiver_that_stutters_holds_up_no_other():
    """One of 40 is stopped for 20 ms at a time, as `cpulimit` would do it.

    With --control, it is stopped once, for all that time.
    """
    crowd = "--phones=2000000", "--fit", "--set=spread_ms=950"
    run = Run("run", KESTREL, "--segments=7", "--hosts=1", "--receivers-per-host=40", *crowd)
    if not run.goes_on_air():
        finish(NOT_HERE, f"this machine could not air it: {run.said[-400:]}")
    host = run.pid_of("host-1")
    receivers = [p for p in family(host) if not children(p) and "receiver" in words_of(p)[0]]
    need(len(receivers) == 40, "not all receivers run")
    while time.monotonic() < run.zero + 7:
        send(receivers[5:6], signal.SIGSTOP)
        time.sleep(7 if CONTROL else 0.02)
        send(receivers[5:6], signal.SIGCONT)
        time.sleep(0.0003)
    verdict = run.result()
    spoilt = collections.Counter(
        row.phone % 40 for row in rows(run.out) if not row.absent and row.cause in SPOILT
    )
    conclude(
        spoilt.total() < verdict["phones"] / 40,
        f"{summary(verdict)}; by receiver {sorted(spoilt.items())}",
    )
