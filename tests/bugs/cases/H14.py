"""Killed receivers must resume within 2 segments, or `run` must refuse the layout and
advise one in which they do.
"""

import resource
import signal

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.processes import children, send
from bugs.harness.runs import STAND, Run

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
