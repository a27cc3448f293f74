"""When the cluster lets a run go."""

from cases.harness.case import conclude, need
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import run_id, summary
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
