"""Hosts that do not come back, under their supervisors."""

import os
import shutil
import signal
import time

from cases.harness.case import conclude
from cases.harness.cluster import small_cluster
from cases.harness.processes import children
from cases.harness.runs import STAND
from cases.marks import fault_case


def host_process(cluster, name):
    return children(cluster.nodes[name].pid)[0]


@fault_case("M900", cores=3)
def test_hosts_that_are_taken_away_are_gone_and_not_waited_for():
    """Two hosts get notice. One is replaced on an empty disk, and the other never."""
    cluster = small_cluster(4, STAND).start().serving()
    run = cluster.run("run", "--segments=8", "--wait=100").on_air()
    run.at(2.5)
    cluster.stop("host-3", "host-4")
    cluster.wipe("host-3", "host-4")
    run.at(4.5)
    cluster.start("host-3")
    verdict = run.result()
    waited_s = time.monotonic() - run.zero - 9
    found = verdict["verdict"], verdict.get("hosts_gone"), verdict["causes"].get("in_doubt")
    conclude(
        found == ("kept", ["host-3", "host-4"], None) and waited_s < 15,
        f"{found} after {waited_s:.1f} s",
    )


@fault_case("M901", cores=3)
def test_a_host_that_crashes_for_good_or_hangs_is_not_gone():
    """One crashes, and cannot start again without its keys, so its supervisor ends too. The other
    stands still, and its supervisor runs on.
    """
    cluster = small_cluster(3, STAND).start().serving()
    run = cluster.run("run", "--segments=12", "--wait=8").on_air()
    run.at(1.5)
    shutil.rmtree(cluster.path / "keys" / "host-2")
    os.kill(host_process(cluster, "host-2"), signal.SIGABRT)
    os.kill(host_process(cluster, "host-3"), signal.SIGSTOP)
    verdict = run.result()
    found = verdict["absences"].get("gone"), verdict["unreported_hosts"]
    failed = verdict["causes"].get("failed", 0)
    conclude(found == (None, ["host-3"]) and failed > 1000, f"{found}, and {failed} failed")
