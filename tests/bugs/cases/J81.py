"""On a cluster too, killed receivers must resume within 2 segments, or `run` must refuse them and
advise a number that does.
"""

import signal

from bugs.harness.case import conclude, need
from bugs.harness.cluster import bare_cluster
from bugs.harness.processes import children, send
from bugs.harness.runs import STAND

EACH = "--receivers-per-host"

cluster = bare_cluster(1).serving()
scenario = "segments = 100\nsegment_ms = 100\n" + STAND
wanted = 400
run = cluster.run("run", EACH, wanted, scenario=scenario)
if not run.goes_on_air():
    wanted = run.advised(EACH)
    run = cluster.run("advised", EACH, wanted, scenario=scenario).on_air()
run.at(2)
receivers = children(cluster.nodes["host-1"].pid)
need(len(receivers) == wanted, f"the host had {len(receivers)} receivers")
send(receivers, signal.SIGKILL)
took = run.result()["slowest_resume"]
conclude(took <= 2, f"{wanted} receivers killed at once took {took} segments of 100 ms")
