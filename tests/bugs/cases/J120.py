"""Each store member in turn runs for only 0.2 ms at a time, which is enough for its heartbeats. The
other two are sound, so nothing may go off air.
"""

import contextlib
import os
import signal
import time

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import STORES
from bugs.harness.processes import children
from bugs.harness.runs import STAND, Run

STALL_S, AWAKE_S, TURN_S = 0.1, 0.0002, 6


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


options = ("--segments=240", "--set=segment_ms=100", "--set=plan_ahead=40", "--phones=40")
run = Run("run", STAND, *options, "--force").on_air()
# Which member leads is a matter of chance. So each has its turn, with 1 s of calm between.
for place, member in enumerate(() if CONTROL else STORES):
    run.at(place * (TURN_S + 1))
    pids = [run.pid_of(member), *children(run.pid_of(member))]
    end = time.monotonic() + TURN_S
    while time.monotonic() < end:
        send(pids, signal.SIGSTOP)
        time.sleep(STALL_S)
        send(pids, signal.SIGCONT)
        time.sleep(AWAKE_S)
lost = run.result()["causes"].get("off_air", 0)
conclude(lost == 0, f"{lost} outcomes were off air")
