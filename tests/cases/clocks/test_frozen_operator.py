"""An operator that froze with its clock still goes by the cluster's run time."""

import os
import resource
import signal
import time

from cases.harness.case import CONTROL, TMP, conclude, need
from cases.harness.cluster import TOWERS, Cluster, bare_cluster
from cases.harness.commands import fault, rows
from cases.harness.processes import family, words_of
from cases.harness.runs import STAND, Run
from cases.harness.shim import OwnClock, preloading
from cases.marks import fault_case

FREEZE = 4
# Timers go by the monotonic clock, which a freeze stops too.
ALL_CLOCKS = f"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {{
  const int status = syscall(SYS_clock_gettime, clock, time);
  const int stops = clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME;
  if (stops && access("{TMP}/froze", F_OK) == 0) time->tv_sec -= {FREEZE};
  return status;
}}
"""


@fault_case("V171")
def test_faults_strike_on_time_after_the_operators_freeze():
    """The scenario kills both towers from 8 s to the end, which must break the run. Before that,
    the operator's machine freezes with its clocks for 4 s. They must strike on time all the same.

    With --control, its clocks go on meanwhile.
    """
    scenario = "segments = 12\n" + STAND
    for tower in ("tower-1", "tower-2"):
        scenario += f'[[fault]]\nat_s = 8\naction = "kill"\nnode = "{tower}"\nfor_s = 4\n'
    cluster = Cluster(2, scenario, ["--receivers-per-host=1", "--phones=40", "--wait=10"])
    run = cluster.start().serving().run("run", prefix=preloading(ALL_CLOCKS)).on_air()
    run.at(0.5)
    run.process.send_signal(signal.SIGSTOP)
    time.sleep(FREEZE + 0.01)
    if not CONTROL:
        (TMP / "froze").touch()
    run.process.send_signal(signal.SIGCONT)
    verdict = run.result()
    kills = [round(one["at_s"]) for one in verdict["events"] if one["what"] == "kill"]
    conclude(
        verdict["verdict"] == "broken" and kills == [8, 8],
        f"{verdict['headline']}; towers killed at {kills} s",
    )


FAR = """
#include <sys/epoll.h>
#include <unistd.h>
int epoll_wait(int fd, struct epoll_event* events, int most, int limit) {
  const int count = epoll_pwait(fd, events, most, limit, 0);
  if (count > 0 && limit != 0) usleep(5000);
  return count;
}
"""


def crash_after_a_freeze_of_the_operator(thaws_with_the_crash):
    """The verdict. The operator freezes with its clock for 4 s, and host 1 crashes at 8 s. So that
    the operator is surely the first to tell it the time, the towers pause for 0.8 s then, and they
    and host 2 answer up to 5 ms late. If it thaws only then, host 2 pauses too.

    With --control, the operator's clock goes on while it is stopped.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    clock = OwnClock()
    options = ["--receivers-per-host=1", "--phones=40", "--wait=10"]
    far = dict.fromkeys((*TOWERS, "host-2"), preloading(FAR))
    cluster = Cluster(2, "segments = 12\n" + STAND, options, prefix=lambda name: far.get(name, ()))
    run = cluster.start().serving().run("run", prefix=clock.prefix).on_air()
    host = [pid for pid in family(cluster.nodes["host-1"].pid) if "--once" in words_of(pid)]
    need(host, "host-1 does not run")
    run.at(8 - FREEZE if thaws_with_the_crash else 0)
    run.process.send_signal(signal.SIGSTOP)
    time.sleep(FREEZE + 0.01)
    clock.put_forward(0 if CONTROL else -FREEZE)
    if not thaws_with_the_crash:
        run.process.send_signal(signal.SIGCONT)
    run.at(8)
    cluster.signal(signal.SIGSTOP, *TOWERS)
    if thaws_with_the_crash:
        cluster.signal(signal.SIGSTOP, "host-2")
    os.kill(host[0], signal.SIGABRT)
    run.process.send_signal(signal.SIGCONT)
    time.sleep(0.55)  # The operator has to dial again.
    cluster.signal(signal.SIGCONT, "host-2")
    time.sleep(0.25)
    cluster.signal(signal.SIGCONT, *TOWERS)
    return run.result()


@fault_case("V172")
def test_a_crash_counts_although_the_operator_froze_earlier():
    verdict = crash_after_a_freeze_of_the_operator(thaws_with_the_crash=False)
    conclude(
        verdict["verdict"] == "broken" and not verdict["absent"],
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("V355")
def test_a_crash_counts_although_the_operator_has_only_just_thawed():
    verdict = crash_after_a_freeze_of_the_operator(thaws_with_the_crash=True)
    own = [row for row in rows(TMP / "run") if row.phone % 2 == 0 and row.segment in (6, 7)]
    found = {row.absent or row.cause for row in own}
    conclude(
        verdict["verdict"] == "broken" and "failed" in found and not any(row.absent for row in own),
        f"{verdict['verdict']}; host 1 has {sorted(found)} in segments 6 and 7",
    )


@fault_case("V356")
def test_a_fault_is_logged_beside_its_absence_after_all_keepers_of_the_time_froze():
    """The operator and both towers freeze with their clocks for 4 s, so the hosts go back to their
    time. The scenario then kills a host, well after the 9 segments that it had sealed by its own.

    With --control, the clocks go on meanwhile.
    """
    frozen = preloading(ALL_CLOCKS)
    scenario = "segments = 17\n" + STAND + fault(12, "kill", "host-1", 1)
    options = ["--receivers-per-host=1", "--phones=40", "--wait=10"]
    cluster = Cluster(2, scenario, options, prefix=lambda name: frozen if name in TOWERS else ())
    run = cluster.start().serving().run("run", prefix=frozen).on_air()
    run.process.send_signal(signal.SIGSTOP)
    cluster.signal(signal.SIGSTOP, *TOWERS)
    time.sleep(FREEZE + 0.01)
    if not CONTROL:
        (TMP / "froze").touch()
    cluster.signal(signal.SIGCONT, *TOWERS)
    run.process.send_signal(signal.SIGCONT)
    kills = [round(one["at_s"]) for one in run.result()["events"] if one["what"] == "kill"]
    down = sorted({row.segment for row in rows(run.out) if row.absent == "down"})
    figure = f"{run.verdict}; killed at {kills} s, and down in segments {down}"
    need(kills and down, figure)
    conclude(kills[0] >= 12 and kills[0] in down, figure)


@fault_case("V174")
def test_hosts_recover_from_a_freeze_although_a_tower_is_dead():
    """As B124, but tower 2 is dead. Tower 1 and all three members keep the time, so the segments
    that begin 7 s after the freeze cannot be in doubt.

    With --control, tower 2 lives.
    """
    clock = OwnClock()
    cluster = bare_cluster(2, prefix=lambda name: () if "host" in name else clock.prefix)
    options = ["--cluster", cluster.path, "--receivers-per-host=1", "--phones=40", "--wait=5"]
    run = Run("run", "segments = 14\n" + STAND, *options).on_air()
    if not CONTROL:
        cluster.kill("tower-2")
    run.at(2)
    clock.put_forward(1.1)
    verdict, counts = run.result(), run.counts()
    doubted = [segment for segment in range(14) if counts[segment, "in_doubt"]]
    conclude(max(doubted, default=0) < 10, f"{verdict['verdict']}; in doubt: segments {doubted}")
