"""After Ctrl-C, a local run must hold the plan of every segment that it has outcomes for.

With --control, the run is just as long, and ends by itself.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES
from bugs.harness.commands import call, rows
from bugs.harness.runs import Run

options = ["--set=segment_ms=100", f"--segments={80 if CONTROL else 600}"]
run = Run("match", FORTY_PHONES, *options).on_air()
if not CONTROL:
    time.sleep(8)
    run.process.send_signal(signal.SIGINT)
print(*run.result()["notes"], sep="\n")
segments = {row.segment for row in rows(run.out)}
need(segments, "nothing was reported")
explained = [call("explain", run.out, "--phone=0", f"--segment={n}") for n in segments]
lacking = sum("no plan is stored" in one.stderr for one in explained)
conclude(lacking == 0, f"{lacking} of the {len(segments)} segments with outcomes have no plan")
