"""The operator dies, and a member is then paused for 2 s. Its late answers are sound, so no tower
may count them as malformed.

With --control, the operator lives.
"""

import signal

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import TOWERS, bare_cluster
from bugs.harness.runs import STAND, Run

cluster = bare_cluster(1)
options = ["--cluster", cluster.path, "--receivers-per-host", 1]
run = Run("run", "segments = 20\nplan_ahead = 20\n" + STAND, *options).on_air()
if not CONTROL:
    run.kill()
run.at(4)
cluster.signal(signal.SIGSTOP, "store-1")
run.at(6)
cluster.signal(signal.SIGCONT, "store-1")
run.at(8)
counts = [cluster.metric(tower, "feed_bad_messages_total") for tower in TOWERS]
need(None not in counts, "a tower gave no metrics")
conclude(not any(counts), f"malformed messages at the towers: {counts}")
