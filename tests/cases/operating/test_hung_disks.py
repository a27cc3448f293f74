"""A node whose disk hangs is not ready."""

from cases.harness.case import TMP, conclude, wait_for
from cases.harness.cluster import FOUR_PHONES, TOWERS, small_cluster
from cases.harness.commands import call
from cases.harness.shim import shim
from cases.marks import fault_case


@fault_case("V27")
def test_status_agrees_with_run_when_the_towers_disks_hang():
    cluster = small_cluster(1, FOUR_PHONES)
    cluster.start(*TOWERS, prefix=shim(STALL_FLAG=TMP / "stall")).start().serving()
    cluster.run("first", "--segments=1").result()
    (TMP / "stall").touch()
    starts = cluster.run("second", "--segments=1", "--wait=8").wait() != 4

    def said():
        ready = [cluster.metric(name, "ready") == 1 for name in TOWERS]
        return [call("status", cluster.path).returncode == 0, *ready]

    agrees = wait_for(lambda: set(said()) == {starts}, 10, 0.5)
    conclude(agrees, f"a run starts: {starts}; ready by `status` and the towers' metrics: {said()}")
