"""As C24, but the towers stop before they have sent the end of segment 3, which is not due until
6 s. Segment 4 lacks slots from 4 s on, and `run` must say so within a second of that.
"""

import signal
import time

from bugs.harness.case import DATA, conclude, need, wait_for
from bugs.harness.cluster import TOWERS, small_cluster

cluster = small_cluster(1, DATA / "one-group.toml", supervised=False).start()
spread = "--set=spread_ms=3000"
run = cluster.run("run", "--segments=12", "--set=deadline_ms=4000", spread).on_air()
run.at(1.75)
cluster.signal(signal.SIGSTOP, *TOWERS)
need(wait_for(lambda: "air from segment" in run.said, 9), "it never said so")
said_at = time.monotonic() - run.zero
conclude(said_at < 5.6, f"at {said_at:.1f} s: {run.said.splitlines()[-1]}")
