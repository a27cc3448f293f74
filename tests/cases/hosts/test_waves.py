"""Receivers that share a core take turns."""

from cases.harness.case import KESTREL, NOT_HERE, conclude, finish
from cases.harness.commands import fault, harm, sets, summary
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
