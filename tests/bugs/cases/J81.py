"""On a cluster too, killed receivers must resume within 2 segments, or `run` must refuse them."""

import signal

from bugs.harness.case import RIGHT, conclude, finish, need
from bugs.harness.cluster import bare_cluster
from bugs.harness.processes import children, send
from bugs.harness.runs import STAND

RECEIVERS = 400

cluster = bare_cluster(1).serving()
scenario = "segments = 100\nsegment_ms = 100\n" + STAND
run = cluster.run("run", "--receivers-per-host", RECEIVERS, scenario=scenario)
if not run.goes_on_air():
    need(run.refused() and "receivers" in run.said, f"nothing went on air: {run.said[-400:]}")
    finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
run.at(2)
receivers = children(cluster.nodes["host-1"].pid)
need(len(receivers) == RECEIVERS, f"the host had {len(receivers)} receivers")
send(receivers, signal.SIGKILL)
took = run.result()["slowest_resume"]
conclude(took <= 2, f"{RECEIVERS} receivers killed at once took {took} segments of 100 ms")
