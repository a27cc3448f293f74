"""Receivers that share a core take turns."""

import collections
import os
import re
import signal
import time

from cases.harness.case import (
    CONTROL,
    KESTREL,
    NOT_HERE,
    conclude,
    enter_namespaces,
    finish,
    need,
    need_the_machine,
)
from cases.harness.cluster import TOWERS, Cluster
from cases.harness.commands import SPOILT, fault, harm, rows, sets, summary
from cases.harness.processes import children, family, send, words_of
from cases.harness.runs import Run
from cases.marks import fault_case


def air_or_skip(run):
    """Only a machine that is too small for the run may skip it."""
    too_small = "this machine cannot carry|can restart only"
    if not run.goes_on_air(120) and run.refused() and re.search(too_small, run.verdict):
        finish(NOT_HERE, run.verdict)
    run.on_air()


@fault_case("S321", alone=True)
def test_a_short_cut_costs_many_receivers_to_a_core_nothing():
    """Cuts of 1.2 s that take the end of a block must cost no outcome."""
    cuts = "".join(
        fault(at_s, "cut", host, 1.2) for at_s in (1.9, 4.93) for host in ("host-1", "host-2")
    )
    options = [*sets(budget=975, spread_ms=950), "--segments", 7, "--receivers-per-host", 40]
    run = Run("run", KESTREL.read_text() + cuts, *options, "--phones", 2_000_000, "--fit")
    air_or_skip(run)
    verdict = run.result()
    conclude(not harm(verdict), summary(verdict))


@fault_case("V300", alone=True)
def test_a_short_pause_of_both_towers_costs_ten_hosts_on_a_core_nothing():
    """They have half of the advised crowd, and the back end has another core."""
    enter_namespaces()
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    apart = "taskset", "--cpu-list", str(max(cores))
    scenario = """
segments = 24
segment_ms = 250
deadline_ms = 250
spread_ms = 100
budget = 125
plan_ahead = 40
video.layer_kbps = [300, 1000, 2000]
group = [{ name = "stand", phones = 1000000, target_layer = 3, loss = [0.05, 0.2] }]
"""
    for tower in [] if CONTROL else TOWERS:
        scenario += fault(2.5, "pause", tower, 1.15)
    cluster = Cluster(
        10, scenario, ["--min-hosts=10"], prefix=lambda name: apart if "host" in name else ()
    ).start()
    need_the_machine()
    probe = cluster.run("probe").finish()
    advice = re.search(r"--phones (\d+)", probe.said)
    if not advice:
        finish(NOT_HERE, f"this machine has room for no crowd: {probe.said[-400:]}")
    run = cluster.run("run", "--phones", int(advice[1]) // 2).finish()
    if run.status is not None and run.refused():
        finish(NOT_HERE, run.verdict)
    conclude(run.status == 0 and not harm(run.json), f"{run.verdict}: {run.json.get('causes')}")


@fault_case("V162", cores=4, alone=True)
def test_a_receiver_that_stutters_holds_up_no_other():
    """One of 40 is stopped for 20 ms at a time, as `cpulimit` would do it.

    With --control, it is stopped once, for all that time.
    """
    crowd = "--phones=2000000", "--fit", "--set=spread_ms=950"
    run = Run("run", KESTREL, "--segments=7", "--hosts=1", "--receivers-per-host=40", *crowd)
    air_or_skip(run)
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
