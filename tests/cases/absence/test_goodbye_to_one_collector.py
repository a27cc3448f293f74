"""A goodbye while collectors are away."""

from cases.harness.case import CONTROL, conclude
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import sets, summary
from cases.marks import fault_case


@fault_case("V4")
def test_a_host_that_waits_for_a_second_receipt_does_not_void_its_goodbye():
    away = ["collector-1"] if CONTROL else ["collector-1", "collector-2"]
    cluster = small_cluster(3, FORTY_PHONES).start().serving()
    times = sets(segment_ms=125, deadline_ms=250, spread_ms=0, plan_ahead=80)
    run = cluster.run("run", "--segments=96", "--force", *times).on_air()
    run.at(1)
    cluster.kill(*away)
    run.at(2.5)
    cluster.stop("host-2")
    run.at(6.5)
    cluster.start(*away)
    verdict = run.result()
    is_clear = not verdict["causes"].get("in_doubt") and not verdict["unreported"]
    conclude(is_clear and verdict["absences"].get("gone"), summary(verdict))
