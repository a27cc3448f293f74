"""The operator is gone, and the network takes 30 ms each way. One of two receivers of a host in the
second tier is stopped for 4 s. The other's phones decode early, and must keep their layers.

With --control, the operator stays.
"""

from bugs.harness import lab
from bugs.harness.case import CONTROL, conclude
from promises.faults import Kind
from promises.lab.conditions import Conditions

lab.PERFECT = Conditions(delay_ms=30)
cluster = lab.LabCluster(10).start()
cluster._options = ["--receivers-per-host=2"]
run = cluster.air("run", "--segments=14", wait_s=30)
cluster.strike(lab.on("host-10/0", Kind.PAUSE, 7, 11), run)
run.at(2)
if not CONTROL:
    run.kill()
run.at(18)
verdict = cluster.fetched("fetched")
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
