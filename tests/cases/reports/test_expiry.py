"""When the cluster lets a run go."""

from cases.harness.case import TMP, conclude, need
from cases.harness.cluster import FORTY_PHONES, FOUR_PHONES, small_cluster
from cases.harness.commands import call, rows, run_id, sets, summary
from cases.harness.lab import flip
from cases.marks import fault_case


@fault_case("T407")
def test_a_host_that_said_goodbye_keeps_no_run_on_the_cluster():
    cluster = small_cluster(3, FORTY_PHONES).start().serving()
    run = cluster.run("match", "--segments=12").on_air()
    run.at(2.5)
    cluster.stop("host-2")
    cluster.wipe("host-2")
    verdict = run.result()
    need(verdict["unreported"] == 0, summary(verdict))
    cluster.start()
    for number in range(4):
        need(
            cluster.run(f"later-{number}", "--segments=1").result()["unreported"] == 0, "not whole"
        )
    conclude(run_id("match") not in cluster.runs(), f"it keeps {len(cluster.runs())} runs")


@fault_case("T403")
def test_a_run_whose_plans_made_room_is_fetched_with_the_same_verdict():
    """It has more plans than the store keeps. Its segments are short only to save time.

    A second fetch must mend a damaged plan in the same way, as in V186.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    brief = sets(segment_ms=2, spread_ms=0, plan_ahead=5001)
    verdict = cluster.run("match", "--force", "--segments=5001", *brief).result()
    cluster.run("next", "--force", "--segments=1").result()
    need(cluster.runs()[run_id("match")]["plans"] == 0, "the plans were not dropped")
    again = cluster.fetch("again", "--run", run_id("match")).json
    flip(TMP / "match/plans.db", "SELECT bytes FROM plans WHERE segment = 2500", 20, 4)
    need(call("report", "match").returncode == 2, "no plan was damaged")
    mended = cluster.fetch("match")
    if mended.json.get("reason_kinds") != verdict["reason_kinds"]:
        conclude(False, f"the damaged directory is {mended.verdict}")
    conclude(
        again["reason_kinds"] == verdict["reason_kinds"] and [*rows("again")] == [*rows("match")],
        f"{verdict['reason_kinds']} became {again['reason_kinds']}",
    )
