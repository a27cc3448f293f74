"""Towers that restart one by one are no failed feed."""


from cases.harness.case import CONTROL, conclude, need, wait_for
from cases.harness.cluster import small_cluster
from cases.harness.commands import summary
from cases.harness.runs import STAND, Run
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


@fault_case("V173")
def test_a_host_is_down_although_both_towers_restarted_earlier():
    """With segments of 8 s, each tower restarts, and then host 1. No two faults overlap, and
    a tower is always on air. The host's phones are `down`, and the run is kept.

    With --control, tower 2 does not restart.
    """
    restarts = {"tower-1": 4.5, "host-1": 10} | ({} if CONTROL else {"tower-2": 6})
    scenario = "segments = 3\nsegment_ms = 8000\n" + STAND
    for node, at_s in restarts.items():
        scenario += f'[[fault]]\nat_s = {at_s}\naction = "restart"\nnode = "{node}"\n'
    verdict = Run("run", scenario, "--phones=40", "--hosts=2").result()
    conclude(
        verdict["verdict"] == "kept",
        f"{verdict['verdict']}; absent {verdict['absences']}; {verdict['reasons'][-1:]}",
    )
