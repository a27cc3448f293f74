"""A goodbye that the collectors hold needs no later witness."""

from cases.harness.case import CONTROL, conclude, enter_namespaces, need
from cases.harness.cluster import small_cluster
from cases.harness.runs import STAND
from cases.marks import fault_case


@fault_case("V64")
def test_a_host_that_left_stays_gone_while_all_collectors_restart():
    enter_namespaces()
    cluster = small_cluster(2, STAND).start()
    run = cluster.run("run", "--segments=15").on_air()
    run.at(2)
    cluster.stop("host-2")
    if not CONTROL:
        collectors = "collector-1", "collector-2", "collector-3"
        run.at(7)
        cluster.kill(*collectors)
        run.at(10)
        cluster.start(*collectors)
    result = run.result()
    need(result["absences"].get("gone"), "the host never counted as gone")
    conclude("in_doubt" not in result["causes"], f"{run.verdict}: {result['causes']}")
