"""Nodes that restart one by one put no absence in doubt."""


from cases.harness.case import CONTROL, conclude, need, wait_for
from cases.harness.cluster import small_cluster
from cases.harness.commands import summary
from cases.harness.runs import STAND, Run
from cases.harness.schedule import rehearse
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


@fault_case("V357")
def test_a_host_is_cut_off_although_the_collectors_restarted_earlier():
    """While a block of 10 s leaves, each collector restarts, and then host 2 is cut off. No two
    faults overlap.

    With --control, the third collector does not restart.
    """
    struck = range(1, 3 if CONTROL else 4)
    faults = [([f"collector-{n}"], "kill", 1.4 * n - 1.4, 1.4 * n - 0.4) for n in struck]
    faults.append((["host-2"], "cut", 4.4, 21))
    settings = "segment_ms=10000", "deadline_ms=10000", "spread_ms=9500"
    verdict, _ = rehearse(faults, hosts=2, segments=1, settings=settings, receivers=1)
    conclude(
        verdict["absences"].get("cut_off") and not verdict["causes"].get("in_doubt"),
        summary(verdict),
    )
