"""Both towers stop at 2 s, so segment 4 lacks slots from about 4 s on. `run` must say so within
a second of that, also where a spread keeps segment 3 on air.

With --control, there is no spread.
"""

import signal
import time

from bugs.harness.case import CONTROL, DATA, conclude, need, wait_for
from bugs.harness.cluster import TOWERS, small_cluster

cluster = small_cluster(1, DATA / "one-group.toml", supervised=False).start()
spread = f"--set=spread_ms={0 if CONTROL else 3000}"
run = cluster.run("run", "--segments=12", "--set=deadline_ms=4000", spread).on_air()
run.at(2)
cluster.signal(signal.SIGSTOP, *TOWERS)
need(wait_for(lambda: "air from segment" in run.said, 9), "it never said so")
said_at = time.monotonic() - run.zero
conclude(said_at < 5.6, f"at {said_at:.1f} s: {run.said.splitlines()[-1]}")
