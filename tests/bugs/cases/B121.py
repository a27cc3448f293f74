"""A host is cut off near the end of a run, and is back only once the next run has begun. It loses
nothing and delivers every report, so a fetch of the first run must give `kept`.

With --control, it is back before the next run begins.
"""

import subprocess
import threading
import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.lab import LabCluster
from promises.lab.network import Network


def unplug(cluster, run, name, start, end):
    """The lab's own cuts spare the operator. This drops all that enters or leaves the machine."""
    inside = Network.inside(cluster.lab.nodes[name].node)
    rules = """add table ip cut
        add chain ip cut in { type filter hook input priority 0; }
        add rule ip cut in iifname != "lo" drop"""

    def strike():
        run.at(start)
        subprocess.run([*inside, "nft", "-f", "-"], input=rules, text=True, check=True)
        with cluster.lab._network._filtering([f"ip saddr {address} drop"]):
            run.at(end)
        subprocess.run([*inside, "nft", "delete table ip cut"], check=True)

    address = cluster.lab.nodes[name].node.address
    thread = threading.Thread(target=strike, daemon=True)
    thread.start()
    return thread


cluster = LabCluster(2).start()
first = cluster.air("first", "--segments=8", wait_s=8)
cut = unplug(cluster, first, "host-1", 3, 24)
need(first.result()["unreported"], "the cut hid no report")
if CONTROL:
    cut.join()
    time.sleep(4)
need(cluster.run("second", "--segments=2", "--wait=30").result(), "no second run")
verdict = cluster.fetched("first")
cluster.tell("first", verdict)
conclude(
    verdict["verdict"] == "kept",
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
