"""Towers that restart one by one are no failed feed."""

from cases.harness.case import CONTROL, conclude, need, wait_for
from cases.harness.cluster import small_cluster
from cases.harness.commands import summary
from cases.harness.runs import STAND
from cases.marks import fault_case


@fault_case("V204")
def test_a_tower_on_an_empty_disk_can_soon_stand_in_for_the_other():
    """With segments of 8 s, the other dies once it sends again, and later a host restarts.

    With --control, it keeps its disk.
    """
    cluster = small_cluster(2, "segment_ms = 8000\n" + STAND).start().serving()
    run = cluster.run("run", "--segments=2", "--phones=40", "--wait=8").on_air()
    run.at(4)
    cluster.kill("tower-1")
    if not CONTROL:
        cluster.wipe("tower-1")
    cluster.start()
    need(wait_for(lambda: cluster.metric("tower-1", "tower_slots_aired"), 30), "it sends nothing")
    cluster.kill("tower-2")
    run.at(9)
    cluster.kill("host-1")
    cluster.start("host-1")
    verdict = run.result()
    conclude(verdict["verdict"] == "kept", summary(verdict))
