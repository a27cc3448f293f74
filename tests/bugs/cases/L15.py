"""`run` must end with its verdict at most --wait after the last deadline, also if an event broke
it.
"""

import json
import time
from pathlib import Path

from bugs.harness.case import KESTREL, UNSURE, finish
from bugs.harness.runs import Run

LAST_DEADLINE, WAIT, GRACE = 7, 15, 5
ARENA = KESTREL.read_text()
EVENT = '\n[[event]]\nat_s = 1\nfor_s = 3\ngroup = "*"\nloss = 0.3\nburst_ms = 1000\n'


def trial(out, scenario):
    run = Run(out, scenario, "--segments", 6, "--phones", 200, "--wait", WAIT).on_air()
    run.finish(LAST_DEADLINE + WAIT + GRACE)
    ended, seconds = run.status is not None, time.monotonic() - run.zero - LAST_DEADLINE
    run.process.terminate()
    printed = run.finish(20).printed
    try:
        told = "the verdict " + json.loads(printed)["verdict"]
    except ValueError:
        told = f"{len(printed)} bytes that are no JSON"
    page = "a page" if Path(out, "report.html").exists() else "no page"
    return (
        ended,
        (
            f"{'ended' if ended else 'still ran'} {seconds:.0f} s after the last deadline, "
            f"and {'' if ended else 'on SIGTERM '}left {told} and {page}"
        ),
    )


ended, told = trial("control", ARENA)
if not ended:
    finish(UNSURE, f"the control {told}")
print(f"with no event, run {told}")
ended, told = trial("event", ARENA + EVENT)
finish(int(not ended), f"with the event, run {told}")
