"""Two machines carry the back end. The operator is gone, and the machine with one tower and one
member dies. The other tower airs every slot and the store goes on, so no phone may change.

With --control, the surviving tower's machine has one member and not two.
"""

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.commands import harm
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

LODGERS = {"store-1": "tower-1", "store-3": "tower-2"} | ({} if CONTROL else {"store-2": "tower-1"})
FAULTS = on(("tower-2", "store-3"), Kind.KILL, 3, 999)

cluster = LabCluster(2, FAULTS, LODGERS).start()
run = cluster.air("run", "--segments=10")
cluster.strike(FAULTS, run)
run.at(1)
run.kill()
run.at(13)
verdict = cluster.fetched("fetched")
need("verdict" in verdict, f"no verdict: {verdict}")
conclude(
    verdict["verdict"] == "kept" and not harm(verdict), f"{verdict['verdict']}: {harm(verdict)}"
)
