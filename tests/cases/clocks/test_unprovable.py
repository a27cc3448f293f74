"""Freezes and delays that leave every node within reach with the same readings as their twins."""

from cases.harness.case import CONTROL, conclude, need
from cases.harness.cluster import bare_cluster
from cases.harness.commands import no_head_start, rows, summary
from cases.harness.lab import LabCluster
from cases.harness.runs import STAND
from cases.harness.shim import OwnClock
from cases.harness.slow_way import SlowUplink, SlowWay
from cases.marks import fault_case


@fault_case("V201")
def test_a_freeze_shows_although_the_other_tower_is_out_of_reach():
    """The operator is gone, and a machine with a tower and a member is cut off. All other nodes
    then freeze with their clocks for 3 s. With --control, that machine still reaches a collector.
    """
    cluster = LabCluster(1)
    clock = OwnClock()
    machine = [cluster.lab.nodes[name] for name in ("tower-2", "store-3")]
    for node in machine:
        node._command = [*clock.prefix, *node._command]
    own = ", ".join(node.node.address for node in machine)
    near = f"{own}, {cluster.lab.nodes['collector-3'].node.address}" if CONTROL else own
    ends = ("saddr", "daddr"), ("daddr", "saddr")
    rules = [f"ip {one} {{ {own} }} ip {other} != {{ {near} }} drop" for one, other in ends]

    run = cluster.start().air("run", "--segments=8")
    run.at(0)
    run.kill()
    with cluster.lab._network._filtering(rules):
        run.at(1.5)
        clock.put_forward(3)
        run.at(10)
        verdict = cluster.fetched("fetched", wait_s=3)
    need("verdict" in verdict, f"no verdict: {verdict}")
    # By that tower's time, segment 2 began and passed its deadline within the freeze.
    late = any(row.layer and not row.absent for row in rows("fetched") if row.segment == 2)
    conclude(not late, f"{verdict['verdict']}; segment 2 counts as on time: {late}")


def slow_both_ways(delay_us, seconds):
    """From 1 s on, all that passes to or from a host takes longer, by more than its phones have to
    spare. With --control, only what passes to it does.
    """
    cluster = LabCluster(1)
    host = cluster.lab.nodes["host-1"].node
    ways = [SlowWay([host.address], delay_us), *([] if CONTROL else [SlowUplink(host, delay_us)])]
    options = no_head_start(deadline_ms=150, seconds=seconds, planned_s=seconds)
    run = cluster.start().air("run", *options, "--phones=40", wait_s=3)
    run.at(1)
    for way in ways:
        way.begin()
    verdict = run.result()
    last = [row for row in rows("run") if row.segment >= verdict["segments"] - 10]
    need(last, "the last segments are unreported")
    doubted = sum(row.cause == "in_doubt" for row in last)
    conclude(2 * doubted < len(last), f"{verdict['verdict']}: {verdict['causes']}")


@fault_case("KA16")
def test_a_link_that_slows_both_ways_leaves_no_lasting_doubt():
    slow_both_ways(200_000, seconds=8)


@fault_case("V251")
def test_a_host_behind_a_slowed_link_is_confirmed_again_in_the_end():
    slow_both_ways(180_000, seconds=10)


@fault_case("KA15")
def test_a_tower_may_die_just_before_the_last_deadline_without_the_operator():
    """It has recorded the last segment by then. With --control, it lives."""
    cluster = bare_cluster(2).serving()
    run = cluster.run("run", "--segments=5", "--receivers-per-host=1", scenario=STAND).on_air()
    run.at(1)
    run.kill()
    run.at(4.9)
    if not CONTROL:
        cluster.kill("tower-2")
    run.at(8)
    verdict = cluster.fetch("fetched", "--wait=3").json
    need("verdict" in verdict, f"no verdict: {verdict}")
    conclude(not verdict["causes"].get("in_doubt"), summary(verdict))
