"""A whole run expires, even if no host saw its end."""

from cases.harness.case import CONTROL, conclude
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import run_id
from cases.marks import fault_case


@fault_case("V6")
def test_a_kept_run_expires_although_all_its_hosts_said_goodbye():
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    run = cluster.run("match", "--segments=12").on_air()
    run.at(4.5)
    cluster.stop(*["host-2"] if CONTROL else ["host-1", "host-2"])
    verdicts = [run.result()]
    cluster.start()
    for number in range(4):
        verdicts.append(cluster.run(f"later-{number}", "--segments=1", "--force").result())
    is_due = all(one["verdict"] != "incomplete" for one in verdicts)
    stays = run_id("match") in cluster.runs()
    conclude(not (is_due and stays), f"it is due to expire: {is_due}, and stays: {stays}")
