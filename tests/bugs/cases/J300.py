"""A ready host freezes with its clock before the start is fixed, and until after air time. Its feed
has not failed, so the run must not be `broken`.

Its clock begins ahead, and is put right while it is stopped for as long. With --control, the clock
is left alone.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import Cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

FREEZE = 9
clock = OwnClock()
clock.put_forward(0 if CONTROL else FREEZE)
cluster = Cluster(2, supervised=False, prefix=lambda name: clock.prefix if name == "host-1" else ())
cluster.start(*(name for name in cluster.names if name != "collector-3")).serving()
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
run = Run("run", "segments = 9\nspread_ms = 0\n" + STAND, *options)
need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
# All but the spare collector are ready by then, and `run` waits 5 s for that one.
time.sleep(3)
cluster.signal(signal.SIGSTOP, "host-1")
thaws_at = time.monotonic() + FREEZE + 0.1
run.on_air()
time.sleep(max(0, thaws_at - time.monotonic()))
clock.put_forward(0 if CONTROL else -FREEZE)
cluster.signal(signal.SIGCONT, "host-1")
verdict = run.result()
conclude(
    verdict["verdict"] != "broken",
    f"{verdict['verdict']}; {verdict['reasons']}; absent {verdict['absences']}; "
    f"present {verdict['causes']}",
)
