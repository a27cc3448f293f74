"""A supervisor must start its node again, also after the same program was installed anew."""

import os
import shutil
import signal

from bugs.harness.case import PROGRAM, TMP, conclude, need, wait_for
from bugs.harness.cluster import Cluster
from bugs.harness.processes import children

cluster = Cluster(1)
cluster.program = shutil.copy(PROGRAM, TMP / "layercast")
cluster.start("collector-1")
need(wait_for(lambda: "started" in cluster.log("collector-1"), 20), "it did not start")
os.replace(shutil.copy(PROGRAM, TMP / "new"), cluster.program)
os.kill(children(cluster.nodes["collector-1"].pid)[0], signal.SIGKILL)
back = wait_for(lambda: cluster.log("collector-1").count("started") > 1, 10)
conclude(
    back, f"back within 10 s: {back}; the log ends: {cluster.log('collector-1').splitlines()[-1]}"
)
