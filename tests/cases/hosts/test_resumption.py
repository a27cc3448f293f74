"""Crashed receivers resume within 2 segments, or the verdict says so."""

import os
import resource
import shutil
import signal
import sys
from dataclasses import replace

from cases.harness.case import (
    BUG,
    CONTROL,
    PROGRAM,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    finish,
    need,
    wait_for,
    write,
)
from cases.harness.cluster import (
    COLLECTORS,
    FORTY_PHONES,
    STORES,
    TOWERS,
    Cluster,
    bare_cluster,
    small_cluster,
)
from cases.harness.commands import fault, rows, spoilt
from cases.harness.lab import LabCluster, on
from cases.harness.processes import children, send
from cases.harness.runs import STAND, Run
from cases.harness.schedule import rehearse
from cases.harness.shim import preloading
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("B63")
def test_a_start_that_waits_for_a_disk_shows():
    """A host restarts within 0.1 s, and its new process waits 6 s for a hanging disk while it
    writes the copy of its label again. It must resume within 2 segments, or the verdict must
    say otherwise.

    With --control, the disk hangs all the same, but the copy is in place.
    """
    FAULTS = on("host-1", Kind.STALL, 3.9, 10.1) + on("host-1", Kind.KILL, 4, 4.1)

    cluster = LabCluster(2, FAULTS).start()
    run = cluster.air("run", "--segments=13")
    if not CONTROL:
        (cluster.data("host-1") / "node-copy.json").unlink(missing_ok=True)
    for thread in cluster.strike(FAULTS, run):
        thread.join()
    verdict = run.result()
    cluster.tell("run", verdict)
    last_down = max(row.segment for row in rows("run") if row.absent == "down")
    conclude(
        verdict["verdict"] != "kept" or last_down <= 6,
        (
            f"{verdict['verdict']}; started at 4.1 s, down until segment {last_down}; "
            f"slowest_resume {verdict['slowest_resume']}"
        ),
    )


@fault_case("C23")
def test_a_late_network_is_no_slow_resumption():
    """A host restarts twice, and each time its network comes back about half a second after it
    does. That wait is not the host's own delay, so the run must not be `broken` for a slow
    resumption.

    With --control, the network stays away for 2 s, which is the worse fault.
    """
    FAULTS = []
    for at, wait in (2, 0.5), (7, 0.65):
        FAULTS += on("host-1", Kind.KILL, at - 1, at)
        FAULTS += on("host-1", Kind.CUT, at - 0.5, at + (2 if CONTROL else wait))
    SHORT_SEGMENTS = "--set=segment_ms=250", "--set=plan_ahead=24", "--set=budget=600"

    verdict = LabCluster(2).start().rehearse("run", FAULTS, "--segments=44", *SHORT_SEGMENTS)
    conclude(
        verdict["slowest_resume"] <= 2,
        f"{verdict['verdict']}; slowest_resume {verdict['slowest_resume']}; {verdict['reasons']}",
    )


@fault_case("H14", cores=6)
def test_killed_receivers_resume_or_the_layout_is_refused():
    """Killed receivers must resume within 2 segments, or `run` must refuse the layout and
    advise one in which they do.
    """
    EACH = "--receivers-per-host"

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    def slowest_resume(name, scenario, blows, *options):
        run = Run(name, scenario, *options)
        if not run.goes_on_air() and f"{EACH} " in run.said:
            run = Run(name, scenario, *options[:-1], run.advised(EACH))
            run.goes_on_air()
        if run.status is not None:
            return 0 if run.refused() else finish(UNSURE, run.said)
        for at_s, number in blows:
            run.at(at_s)
            send(children(run.pid_of("host-2")), number)
        return run.result()["slowest_resume"]

    many = slowest_resume(
        "many",
        "segments = 60\nsegment_ms = 100\n" + STAND,
        [(2, signal.SIGKILL)],
        "--phones",
        800,
        EACH,
        400,
    )
    again = slowest_resume(
        "again",
        "segments = 250\nsegment_ms = 20\n" + STAND,
        [(2, signal.SIGSEGV), (2.02, signal.SIGSEGV)],
    )
    finish(
        BUG if max(many, again) > 2 else RIGHT,
        (
            f"a host's receivers killed at once took {many} segments of 100 ms; "
            f"one that crashed twice took {again} segments of 20 ms"
        ),
    )


@fault_case("J81", cores=6)
def test_killed_receivers_resume_on_a_cluster_or_are_refused():
    """On a cluster too, killed receivers must resume within 2 segments, or `run` must refuse
    them and advise a number that does.
    """
    EACH = "--receivers-per-host"

    cluster = bare_cluster(1).serving()
    scenario = "segments = 100\nsegment_ms = 100\n" + STAND
    wanted = 400
    run = cluster.run("run", EACH, wanted, scenario=scenario)
    if not run.goes_on_air():
        wanted = run.advised(EACH)
        run = cluster.run("advised", EACH, wanted, scenario=scenario).on_air()
    run.at(2)
    receivers = children(cluster.nodes["host-1"].pid)
    need(len(receivers) == wanted, f"the host had {len(receivers)} receivers")
    send(receivers, signal.SIGKILL)
    took = run.result()["slowest_resume"]
    conclude(took <= 2, f"{wanted} receivers killed at once took {took} segments of 100 ms")


@fault_case("H8", cores=6)
def test_slow_receivers_show_in_the_verdict():
    """A restarted host's phones must be absent or right, and a slow return must show in the
    verdict. Its receivers take 2 s to start, on any machine: their program is a script that
    waits first.
    """
    AT_SEGMENT, SEGMENTS, SLOW_SEGMENTS = 20, 50, 10
    RECEIVER = PROGRAM.with_name("layercast-receiver")

    write(
        "bin/layercast-receiver",
        (
            f"#!/bin/sh\ntest -e '{TMP}/slow' && sleep {SLOW_SEGMENTS * 0.2}\nexec '{RECEIVER}'"
            ' "$@"\n'
        ),
    ).chmod(0o755)
    (TMP / "bin/etcd").symlink_to(PROGRAM.with_name("etcd"))
    run = Run(
        "run",
        f"segments = {SEGMENTS}\nsegment_ms = 200\ndeadline_ms = 1000\nspread_ms = 0\n"
        + STAND
        + fault(AT_SEGMENT * 0.2 + 0.01, "restart", "host-1"),
        "--receivers-per-host=4",
        "--force",
        program=shutil.copy(PROGRAM, TMP / "bin"),
    ).on_air()
    write("slow", "")
    verdict = run.result()
    struck = run.counts(lambda phone: phone % 2 == 0)
    down = [segment for segment in range(SEGMENTS) if struck[segment, "down"]]
    took = max(down, default=AT_SEGMENT) + 1 - AT_SEGMENT
    said = verdict["slowest_resume"]
    conclude(
        not spoilt(struck)
        and said >= max(SLOW_SEGMENTS, took - 1)
        and verdict["verdict"] != "kept",
        (
            f"{spoilt(struck)} present outcomes spoilt on the restarted host; it was whole again"
            f" after {took} segments, and slowest_resume is {said}: {verdict['verdict']}"
        ),
    )


@fault_case("J203")
def test_a_second_kill_hides_no_slow_resumption():
    """A host's receivers take over two segments to start, and it is killed again before it has
    sealed a batch. The verdict must still know of the slow resumption.

    With --control, it is killed only after it has sealed one.
    """
    SLOW_RECEIVERS = """
#include <sys/syscall.h>
#include <unistd.h>

int execve(const char* path, char* const words[], char* const variables[]) {
  char* const dawdle[] = {"sleep", "20", NULL};
  return syscall(SYS_execve, "/bin/sleep", dawdle, variables);
}
"""

    slow = preloading(SLOW_RECEIVERS)
    cluster = bare_cluster(2)
    options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
    scenario = "segments = 6\nsegment_ms = 2000\ndeadline_ms = 2000\nspread_ms = 0\n" + STAND
    run = Run("run", scenario, *options).on_air()
    run.at(0.1)
    cluster.kill("host-1")
    cluster.start("host-1", prefix=slow)
    run.at(7 if CONTROL else 5.8)
    cluster.kill("host-1")
    cluster.start("host-1")
    verdict = run.result()
    conclude(
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}; the slowest resumption took {verdict['slowest_resume']} segments",
    )


@fault_case("P8")
def test_a_restarted_host_resumes_or_the_verdict_says_so():
    """A host that restarts must resume within 2 segments, or else the verdict must say that it
    did not.
    """
    SEGMENT_S, BACK_S = 0.2, 5.18
    settings = ["segment_ms=200", "deadline_ms=1000", "spread_ms=750", "plan_ahead=20"]
    far_hosts = {"delay_ms": 60, "only_for_hosts": True}
    report, found = rehearse([(["host-2"], "kill", 4, BACK_S)], 3, 60, settings, far_hosts)
    last_down = max((row.segment for row in found if row.absent == "down"), default=None)
    if last_down is None:
        sys.exit(UNSURE)
    late = ((last_down + 1) * SEGMENT_S - BACK_S) / SEGMENT_S
    print("The verdict:", report["verdict"], "with slowest_resume", report["slowest_resume"])
    print(f"its phones were back {late:.1f} segments after the restart")
    sys.exit(late > 2 and report["verdict"] == "kept")


@fault_case("T503", cores=3)
def test_a_host_whose_first_parents_are_left_out_need_not_search():
    """Ten hosts of a pool of 200 run. The last restarts on an empty disk. A search for spare relays
    begins only after 0.4 s, which is many short segments.
    """
    last, port = "host-150", 7600
    cluster = small_cluster(200, FORTY_PHONES, pool=True, supervised=False)
    cluster.places[last] = replace(cluster.places["tower-1"], port=port)
    cluster.start(*STORES, *TOWERS, *COLLECTORS, *(f"host-{number}" for number in range(1, 10)))
    cluster.start(last, options=[f"--port={port}"]).serving()
    cluster.run("run", "--segments=30", "--min-hosts=10").on_air()
    cluster.kill(last)
    cluster.wipe(last)
    cluster.start(last, options=[f"--port={port}"])
    need(
        wait_for(lambda: cluster.metric(last, "feed_bundles_received_total"), 20), "it got no feed"
    )
    dialled = cluster.metric(last, "feed_candidates_total")
    conclude(
        dialled <= 6, f"it dialled {dialled:.0f} relays, of which it had 3 and then 3 as parents"
    )


@fault_case("V62")
def test_a_host_resumes_within_two_short_segments_or_the_run_is_refused():
    segment_ms = 500 if CONTROL else 40
    scenario = f"""
segment_ms = {segment_ms}
segments = {4000 // segment_ms}
budget = 30
video.layer_packets = [2, 4]
group = [{{ name = "stand", phones = 20, target_layer = 2, loss = 0.05 }}]
"""
    run = Run("run", scenario + fault(1, "restart", "host-1") + fault(2.5, "restart", "host-2"))
    if run.refused():
        conclude(not CONTROL and "within 2 segments" in run.said, run.said)
    took = run.result()["slowest_resume"]
    conclude(0 < took <= 2, f"{run.verdict}: a host took {took} segments to resume")


@fault_case("V274")
def test_hosts_that_restart_with_the_back_end_resume_in_time_or_are_refused():
    """On two cores, three hosts restart together with a tower, a member and the collectors.

    With --control, those of the back end restart 2 s later.
    """
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    scenario = "segments = 20\nsegment_ms = 250\nplan_ahead = 40\n" + STAND
    for host in range(1, 4):
        scenario += fault(1, "restart", f"host-{host}")
    for node in ("tower-1", "store-1", "collector-1", "collector-2", "collector-3"):
        scenario += fault(3 if CONTROL else 1, "restart", node)
    cluster = Cluster(3, scenario, ["--phones=40", "--receivers-per-host=1"])
    run = cluster.start().serving().run("run")
    if run.refused():
        conclude("restarts" in run.verdict, run.verdict)
    verdict = run.result()
    conclude(verdict["slowest_resume"] <= 2, f"{verdict['verdict']}: {verdict['reasons'][:1]}")
