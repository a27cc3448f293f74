"""An operator that froze with its clock still goes by the cluster's run time."""

import signal
import time

from cases.harness.case import CONTROL, TMP, conclude
from cases.harness.cluster import Cluster
from cases.harness.runs import STAND
from cases.harness.shim import preloading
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
