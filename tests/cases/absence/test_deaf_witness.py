"""A tower is a witness only of the hosts that can reach it."""

import os

from cases.harness.case import conclude
from cases.harness.commands import summary
from cases.harness.lab import LabCluster, on
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("N406")
def test_a_hang_that_only_a_silent_tower_saw_is_not_kept():
    """Tower 1 reaches no collector. Host 2 cannot reach tower 2 while its start hangs."""
    cluster = LabCluster(2).start()
    run = cluster.air("run", "--segments=13", "--phones=40", "--stand-ins=never", wait_s=5)
    cluster.strike(on("tower-1", Kind.CUT, 0.5, 999, "collector"), run)
    cluster.strike(on("host-2", Kind.CUT, 0.5, 8, "tower-2"), run)
    label = cluster.data("host-2") / "node.json"
    run.at(2.5)
    with cluster.killed("host-2"):
        aside = label.rename(label.with_name("aside"))
        os.mkfifo(label)
    run.at(8)
    with cluster.killed("host-2"):
        aside.replace(label)
    verdict = run.result()
    conclude(verdict["verdict"] != "kept", summary(verdict))
