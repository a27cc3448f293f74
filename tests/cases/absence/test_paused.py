"""A host that stood still is absent or right."""

import collections
import contextlib
import ctypes
import os
import signal
import sys
import time

from cases.harness.case import (
    BUG,
    CONTROL,
    CROWD,
    KESTREL,
    RIGHT,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    need,
    wait_for,
)
from cases.harness.cluster import FORTY_PHONES, Cluster, bare_cluster, small_cluster
from cases.harness.commands import (
    SPOILT,
    fault,
    faults,
    harm,
    rows,
    sets,
    spoilt,
    spoilt_by_segment,
    summary,
)
from cases.harness.lab import LabCluster, on
from cases.harness.processes import children
from cases.harness.runs import STAND, Run, silent_hosts
from cases.harness.shim import preloading
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("B226")
def test_a_pause_before_air_time_is_no_slow_resumption():
    """On a kernel that does not count a thread's waits for the CPU, a ready host is paused from
    before air time until 4 s. Nothing has crashed, so no resumption can be slow.

    With --control, the kernel has those counts.
    """
    NO_SCHEDSTAT = """
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  return openat(AT_FDCWD, strstr(path, "/schedstat") ? "/proc/none" : path, flags, mode);
}
"""

    kernel = preloading(NO_SCHEDSTAT)
    cluster = Cluster(2, supervised=False, prefix=lambda name: () if CONTROL else kernel)
    cluster.start(*(name for name in cluster.names if name != "collector-3")).serving()
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    run = Run("run", "segments = 9\nspread_ms = 0\n" + STAND, *options)
    need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
    # All but the spare collector are ready by then, and `run` waits 5 s for that one.
    # It notices a stop 3 s after the host's last sign of life, which may be a second old.
    time.sleep(4)
    cluster.signal(signal.SIGSTOP, "host-1")
    run.on_air().at(4)
    cluster.signal(signal.SIGCONT, "host-1")
    verdict = run.result()
    conclude(verdict["verdict"] != "broken", f"{verdict['verdict']}; {verdict['reasons']}")


@fault_case("C2", alone=True)
def test_a_pause_may_end_just_before_a_block():
    """A host that was paused must be absent or right, also if the pause ends just before a
    block does.
    """
    cores = sorted(os.sched_getaffinity(0))[-2:]
    options = [
        "--segments=22",
        "--phones=2000000",
        "--fit",
        "--hosts=1",
        "--receivers-per-host=8",
        *sets(deadline_ms=200, spread_ms=0),
    ]
    # Each pause lasts 2.6 s, and ends 70 ms before the end of segment 5, 11 or 17.
    pauses = faults(*((segment - 1.67, "pause", "host-1", 2.6) for segment in (5, 11, 17)))
    run = Run("run", KESTREL, *options, pauses, prefix=["taskset", "-c", ",".join(map(str, cores))])
    verdict = run.result()
    missed = spoilt_by_segment(run.out)
    struck = sum(missed[segment] for segment in (5, 11, 17))
    control = missed.total() - struck
    figure = (
        f"{verdict['verdict']}, with {verdict['phones']} phones: {struck} present outcomes missed"
        f" in the 3 segments in which a pause ended, and {control} in all others"
    )
    if struck > 3 * control + verdict["phones"] // 50:
        finish(BUG, figure)
    finish(RIGHT if control < verdict["phones"] // 20 else UNSURE, figure)


@fault_case("C22")
def test_a_pause_that_runs_into_a_cut_is_absence():
    """Three hosts are paused, and are cut off before they wake and for 2.5 s after. Their
    phones must be absent throughout, and never present and `in_doubt`.

    With --control, each cut begins before its pause does.
    """
    FAULTS = []
    for host, at in ("host-1", 1), ("host-2", 1.33), ("host-3", 1.67):
        FAULTS += on(host, Kind.PAUSE, at, at + 3.5)
        FAULTS += on(host, Kind.CUT, at + (-0.5 if CONTROL else 1), at + 6)
    SHORT_SEGMENTS = "--set=segment_ms=100", "--set=plan_ahead=60"

    verdict = LabCluster(4).start().rehearse("run", FAULTS, "--segments=80", *SHORT_SEGMENTS)
    conclude(
        not verdict["causes"].get("in_doubt"),
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("C39")
def test_a_pause_through_a_whole_run_leaves_nothing_unreported():
    """A host is ready, and stands still from just before the start is fixed until the next run
    has begun. It never dies and loses nothing, so a fetch of the first run must leave nothing
    unreported.

    With --control, it wakes before the next run begins.
    """
    enter_namespaces()
    cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=lambda name: "127.139.0.1")
    cluster.start(*(name for name in cluster.names if name != "collector-3")).serving()
    first = cluster.run("first", "--segments=3", "--wait=5")
    need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
    # All but the spare collector are ready by then, and `run` waits 5 s for that one.
    # It notices a stop 3 s after the host's last sign of life, which may be a second old.
    time.sleep(4)
    cluster.signal(signal.SIGSTOP, "host-1")
    if not first.goes_on_air():
        conclude(first.wait() == 4, "run refused to start without the host")
    need("the run time is" not in cluster.log("host-1"), "host-1 was stopped too late")
    cluster.start("collector-3")
    need(silent_hosts(first.result()), "the pause hid no report")
    if CONTROL:
        cluster.signal(signal.SIGCONT, "host-1")
        need(wait_for(lambda: "the run time is" in cluster.log("host-1"), 30), "it learnt no time")
        time.sleep(2)
    second = cluster.run("second", "--segments=1", "--wait=30", "--min-hosts=1")
    need(
        wait_for(lambda: cluster.log("host-2").count("the cluster's run") == 2, 30), "no second run"
    )
    cluster.signal(signal.SIGCONT, "host-1")
    second.result()
    verdict = cluster.fetch("first", "--wait=3").json
    print(*verdict["reasons"])
    conclude(not silent_hosts(verdict), summary(verdict))


@fault_case("C8", cores=6)
def test_a_pause_across_the_last_deadline_is_absence():
    """Hosts are paused for 3 s or more, across the run's last deadline. Their phones must be
    `paused`.
    """
    HOSTS, RECEIVERS, ROUNDS = 10, 40, 5
    pauses = faults(
        *(
            (round(2.1 + 0.06 * n, 2), "pause", f"host-{n + 1}", round(3.2 + 0.05 * n, 2))
            for n in range(HOSTS - 1)
        )
    )
    options = [
        f"--phones={HOSTS * RECEIVERS}",
        f"--hosts={HOSTS}",
        f"--receivers-per-host={RECEIVERS}",
        "--force",
        pauses,
    ]

    def blamed_hosts(name, segments):
        """Those with present misses in segments 2 and 3, whose deadlines lie within every pause."""
        run = Run(name, CROWD, f"--segments={segments}", *options)
        word = run.result()["verdict"]
        return word, {
            phone % HOSTS + 1
            for segment, phone, _, cause, absent in rows(run.out)
            if segment in (2, 3) and not absent and cause in SPOILT
        }

    # In the control the run goes on after the same pauses.
    control = [blamed_hosts(f"control-{n}", 8) for n in range(ROUNDS)]
    struck = [blamed_hosts(f"struck-{n}", 4) for n in range(ROUNDS)]
    in_control, at_end = (sum(len(hosts) for _, hosts in runs) for runs in (control, struck))
    finish(
        UNSURE if in_control else BUG if at_end else RIGHT,
        (
            f"of {ROUNDS * (HOSTS - 1)} pauses, {in_control} counted as present misses in mid-run,"
            f" and {at_end} at the run's end, with the verdicts {[word for word, _ in struck]}"
        ),
    )


@fault_case("H13")
def test_many_short_pauses_are_absence():
    """A host that is paused for 99% of 11 s, in pauses of under 1.5 s each, must be absent."""
    pauses = "".join(fault(round(2 + 1.405 * turn, 3), "pause", "host-1", 1.4) for turn in range(8))
    options = "--phones", 400, "--segments", 16, *sets(spread_ms=350)
    run = Run("run", KESTREL.read_text() + pauses, *options)
    verdict = run.result()
    struck, spared = (spoilt(run.counts(lambda phone: phone % 2 == host)) for host in (0, 1))
    finish(UNSURE if spared else BUG if struck else RIGHT, summary(verdict))


@fault_case("H17")
def test_the_first_segment_of_a_pause_is_absence():
    """Every segment that a host's pause costs must be `paused`, the first one too."""
    scenario = "segments = 520\nsegment_ms = 50\nspread_ms = 0\n" + STAND
    pauses = "".join(
        fault(round(1 + 2.013 * turn, 3), "pause", "host-1", 1.6) for turn in range(12)
    )
    run = Run("run", scenario + pauses, "--phones", 40)
    verdict = run.result()
    struck, spared = (spoilt(run.counts(lambda phone: phone % 2 == host)) for host in (0, 1))
    finish(UNSURE if spared else BUG if struck else RIGHT, summary(verdict))


@fault_case("J207")
def test_a_pause_that_the_kernel_cannot_prove_is_no_sure_miss():
    """A host is paused for 4 s, on a kernel that does not count a thread's waits for the CPU.
    Nothing tells that from overload, so its phones have no sure miss.
    """
    NO_SCHEDSTAT = """
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  return openat(AT_FDCWD, strstr(path, "/schedstat") ? "/proc/none" : path, flags, mode);
}
"""

    kernel = preloading(NO_SCHEDSTAT)
    cluster = bare_cluster(2, prefix=lambda name: kernel if name == "host-1" else ())
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    run = Run("run", "segments = 9\nspread_ms = 0\n" + STAND, *options).on_air()
    run.at(2.5)
    cluster.signal(signal.SIGSTOP, "host-1")
    run.at(6.5)
    cluster.signal(signal.SIGCONT, "host-1")
    verdict = run.result()
    conclude(
        verdict["verdict"] != "broken",
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("K1")
def test_a_receiver_frozen_with_no_signal_is_absent():
    """A receiver is frozen for 4 s with no stop signal, as by a debugger. Its phones must be
    absent.
    """
    SEIZE, INTERRUPT, DETACH, ANY_CHILD = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace

    run = Run("run", "segments = 10\n" + STAND, "--hosts=2", "--receivers-per-host=1").on_air()
    run.at(2)
    [receiver] = children(run.pid_of("host-1"))
    need(ptrace(SEIZE, receiver, None, None) == 0, "this process may not trace its own descendants")
    ptrace(INTERRUPT, receiver, None, None)
    os.waitpid(receiver, ANY_CHILD)
    time.sleep(4)
    ptrace(DETACH, receiver, None, None)
    verdict = run.result()
    conclude(
        not harm(verdict), f"{verdict['verdict']}: {harm(verdict)}, absent {verdict['absences']}"
    )


@fault_case("K2")
def test_a_stall_that_makes_phones_absent_is_in_the_events():
    """Everything stands still for 0.6 s, as when the machine stalls. If that makes phones
    absent, the run's events must show it.
    """

    def family(pid):
        return [pid, *(each for child in children(pid) for each in family(child))]

    run = Run("run", "segments = 8\n" + STAND, "--hosts=2", "--receivers-per-host=1").on_air()
    run.at(3.2)
    everything = family(run.process.pid)
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for pid in everything:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        time.sleep(0.6)
    verdict = run.result()
    conclude(
        not verdict["absent"] or verdict["events"],
        f"{verdict['verdict']}, absent {verdict['absences']}, with {len(verdict['events'])} events",
    )


@fault_case("P12")
def test_a_cut_that_runs_into_a_pause_is_absence():
    """A host is cut off for 1.3 s, and then stands still for 4 s. It was away all that time, so
    it misses nothing.
    """
    struck = faults((3.1, "cut", "host-2", 1.3), (4.35, "pause", "host-2", 4))
    run = Run("run", CROWD, "--segments=14", "--hosts=2", struck)
    report = run.result()
    blamed = collections.Counter(
        row.phone % 2 + 1
        for row in rows(run.out)
        if not row.absent and row.cause in ("feed", "missed")
    )
    need(not blamed[1], f"too little CPU: {report['causes']}")
    print("The verdict:", report["verdict"], report["absences"])
    print(blamed[2], "outcomes of the host that was away count as present misses")
    sys.exit(report["verdict"] != "kept")
