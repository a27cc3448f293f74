"""A host is cut off for the last seconds of a run, and is back while `run` waits for it. `run` must
wait for the reading that confirms what it played from its lead, and not end `incomplete`.

After a plain cut, chance decides which link opens first. Here the collectors' do, by about 1 s.
With --control, the cut ends before the run does.
"""

import threading

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind
from promises.lab.network import HUB


def cut_from_operator(cluster, run, name, start, end):
    """The lab's own cuts spare it."""
    address = cluster.lab.nodes[name].node.address

    def strike():
        run.at(start)
        with cluster.lab._network._filtering([f"ip saddr {address} ip daddr {HUB} drop"]):
            run.at(end)

    threading.Thread(target=strike, daemon=True).start()


cluster = LabCluster(2).start()
run = cluster.air("run", "--segments=8")
end = 5 if CONTROL else 10.5
cut_from_operator(cluster, run, "host-1", 2, end + 1.5)
cluster.strike(on("host-1", Kind.CUT, 2, end), run)
cluster.strike(on("host-1", Kind.CUT, 2, end + 1.5, "tower", "host"), run)
verdict = run.result()
cluster.tell("run", verdict)
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
