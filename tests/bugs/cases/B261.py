"""An operator's clock was once an hour ahead, so serials now rise by one. One tower is away while
the other nodes are restored from a backup that lacks the last run. So the next run gets that run's
serial. The tower returns in mid-run, and must join it.

With --control, the backup lacks two runs, so the serials differ.
"""

import shutil

from bugs.harness.case import CONTROL, TMP, conclude, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, small_cluster
from bugs.harness.commands import run_id
from bugs.harness.shim import shim

cluster = small_cluster(1, FOUR_PHONES).start().serving()
others = [name for name in cluster.names if name != "tower-2"]
cluster.run("early", "--segments=1", prefix=shim(CLOCK_SHIFT_S=3600)).result()
cluster.stop(*others)
for name in others:
    shutil.copytree(cluster.data(name), TMP / "backup" / name)
cluster.start().serving()
for number in range(2 if CONTROL else 1):
    cluster.run(f"lost-{number}", "--segments=1").result()
cluster.stop()
cluster.wipe(*others)
shutil.copytree(TMP / "backup", TMP / "data", dirs_exist_ok=True)
run = cluster.start(*others).serving().run("match", "--segments=2000").on_air()
cluster.start("tower-2")
joined = wait_for(lambda: run_id("match") in cluster.log("tower-2"), 20)
need(run.status is None, "the run is over")
last = [line for line in cluster.log("tower-2").splitlines() if "the cluster's run" in line][-1]
conclude(joined, f"run {run_id('match')} is on air, and the tower last said: {last}")
