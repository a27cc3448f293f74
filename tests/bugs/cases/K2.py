"""Everything stands still for 0.6 s, as when the machine stalls. If that makes phones absent, the
run's events must show it.
"""

import contextlib
import os
import signal
import time

from bugs.harness.case import conclude
from bugs.harness.processes import children
from bugs.harness.runs import STAND, Run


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
