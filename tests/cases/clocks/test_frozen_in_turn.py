"""Machines that freeze one after another make no late decode on time."""

import signal
import time

from cases.harness.case import CONTROL, conclude, need
from cases.harness.cluster import TOWERS, bare_cluster
from cases.harness.commands import rows
from cases.harness.runs import STAND
from cases.harness.shim import OwnClock
from cases.marks import fault_case


@fault_case("V250")
def test_a_freeze_shows_although_the_relays_then_freeze_for_as_long():
    """Host 9 freezes with its clock, and soon all its relays do. The towers and the operator die
    before those wake.

    With --control, they live.
    """
    scenario = "segments = 20\nsegment_ms = 200\ndeadline_ms = 200\nspread_ms = 0\n" + STAND
    relays = [f"host-{number}" for number in range(1, 9)]
    childs, theirs = OwnClock("child"), OwnClock("relays")
    for clock in childs, theirs:
        clock.put_forward(20)
    prefixes = {"host-9": childs.prefix} | dict.fromkeys(relays, theirs.prefix)
    cluster = bare_cluster(9, prefix=lambda name: prefixes.get(name, ()))
    options = "--receivers-per-host=1", "--phones=9", "--min-hosts=9", "--force", "--wait=5"
    run = cluster.run("run", *options, scenario=scenario).on_air()

    def freeze(at_s, *names):
        run.at(at_s)
        cluster.signal(signal.SIGSTOP, *names)
        return time.monotonic() - run.zero

    def thaw(frozen_at, clock, *names):
        run.at(frozen_at + 2.5)
        clock.put_forward(-2.5)
        cluster.signal(signal.SIGCONT, *names)

    first, second = freeze(2, "host-9"), freeze(3.6, *relays)
    if not CONTROL:
        run.kill()
        cluster.kill(*TOWERS)
    thaw(first, childs, "host-9")
    thaw(second, theirs, *relays)
    run.at(second + 5)
    verdict = cluster.fetch("fetched", "--wait=5").finish().verdict
    on_time = {row.segment for row in rows("fetched") if row.phone == 8 and row.layer}
    need(on_time, f"host 9 had nothing on time: {verdict}")
    late = sorted(segment for segment in on_time if segment * 0.2 > first + 0.2)
    conclude(not late, f"{verdict}; late and yet on time: segments {late}")
