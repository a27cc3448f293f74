"""Hosts that do not come back."""

import os
import resource
import shutil
import signal
import subprocess
import time

from cases.harness.case import TMP, conclude, enter_namespaces
from cases.harness.cluster import small_cluster
from cases.harness.processes import children
from cases.harness.runs import STAND
from cases.harness.schedule import rehearse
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


@fault_case("T204")
def test_a_host_stays_gone_when_the_only_collector_without_a_tower_dies():
    enter_namespaces()
    cluster = small_cluster(2, STAND, place=lambda name: f"127.106.0.{name[-1]}").start().serving()
    run = cluster.run("run", "--segments=7", "--wait=30").on_air()
    run.at(1.5)
    cluster.stop("host-2")
    cluster.kill("collector-3")
    verdict = run.result()
    gone, doubted = verdict["absences"].get("gone", 0), verdict["causes"].get("in_doubt", 0)
    conclude(gone > 0 and not doubted, f"{gone} gone, and {doubted} in doubt")


@fault_case("S363")
def test_a_host_says_goodbye_however_often_it_is_asked_to_end():
    """A shutdown signals every process, and the supervisor then signals its host too."""
    cluster = small_cluster(2, STAND, supervised=False).start().serving()
    run = cluster.run("run", "--segments=6", "--wait=30").on_air()
    run.at(2.7)
    while cluster.nodes["host-2"].poll() is None:
        cluster.nodes["host-2"].terminate()
        time.sleep(0.0001)
    verdict = run.result()
    gone, doubted = verdict["absences"].get("gone", 0), verdict["causes"].get("in_doubt", 0)
    conclude(gone > 0 and not doubted, f"{gone} gone, and {doubted} in doubt")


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


def fate_without_a_supervisor(number):
    """The outcomes that are gone, and failed, after that signal to a host's own process."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = small_cluster(2, STAND, supervised=False).start().serving()
    run = cluster.run("run", "--segments=12", "--wait=8").on_air()
    run.at(1.5)
    os.kill(cluster.nodes["host-2"].pid, number)
    verdict = run.result()
    return verdict["absences"].get("gone", 0), verdict["causes"].get("failed", 0)


@fault_case("S220")
def test_nor_is_one_that_crashes_without_a_supervisor():
    """Under `node --once`, a host aborts, and nothing starts it again."""
    gone, failed = fate_without_a_supervisor(signal.SIGABRT)
    conclude(not gone and failed > 0, f"{gone} gone, and {failed} failed")


@fault_case("S461")
def test_nor_one_whose_supervisor_crashes():
    """The host cannot outlive it, and no service manager starts either again."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = small_cluster(2, STAND).start().serving()
    run = cluster.run("run", "--segments=12", "--wait=8").on_air()
    run.at(1.5)
    cluster.nodes["host-2"].send_signal(signal.SIGABRT)
    verdict = run.result()
    gone, failed = verdict["absences"].get("gone", 0), verdict["causes"].get("failed", 0)
    conclude(not gone and failed > 0, f"{gone} gone, and {failed} failed")


def fate_of_a_host_that_vanishes():
    """The segments for which it is gone, and in doubt. Its links fall silent, and stay open."""
    cluster = small_cluster(2, STAND).start().serving()
    run = cluster.run("run", "--segments=12", "--wait=15").on_air()
    run.at(2.8)
    cluster.signal(signal.SIGSTOP, "host-2")
    verdict = run.result()
    counts = verdict["absences"].get("gone", 0), verdict["causes"].get("in_doubt", 0)
    return [2 * count / verdict["phones"] for count in counts]


@fault_case("KA14")
def test_a_host_that_vanishes_leaves_only_the_five_blocks_in_doubt_that_it_may_have_held():
    gone, doubted = fate_of_a_host_that_vanishes()
    conclude(gone > 0 and doubted <= 5, f"{gone} segments gone, and {doubted} in doubt")


@fault_case("S461b")
def test_a_host_that_vanishes_while_short_of_memory_is_not_gone():
    enter_namespaces()
    memory = TMP / "meminfo"
    memory.write_text("MemTotal: 400000000 kB\nMemAvailable: 8000000 kB\n")
    subprocess.run(["mount", "--bind", memory, "/proc/meminfo"], check=True)
    gone, doubted = fate_of_a_host_that_vanishes()
    conclude(doubted > 0 and not gone, f"{gone} segments gone, and {doubted} in doubt")


@fault_case("S226")
def test_nor_one_that_hangs_without_a_supervisor():
    """Under `node --once`, a host stands still for good on a machine that runs on."""
    gone, _ = fate_without_a_supervisor(signal.SIGSTOP)
    conclude(not gone, f"{gone} gone")


@fault_case("S227")
def test_a_host_that_is_replaced_before_any_proof_leaves_nothing_unreported():
    """It vanishes without notice, and a successor starts on an empty disk 1 s later."""
    cluster = small_cluster(2, STAND).start().serving()
    run = cluster.run("run", "--segments=6", "--wait=8").on_air()
    run.at(1.5)
    cluster.kill("host-2")
    run.at(2.5)
    cluster.start("host-2", data=cluster.data("successor"))
    verdict = run.result()
    conclude(not verdict["unreported"], f"{verdict['unreported']} outcomes are unreported")


@fault_case("S228", cores=3)
def test_a_goodbye_and_a_start_hide_no_process_between_them():
    """After a goodbye, a successor looks in vain for its feed for 4 s, and is itself replaced.
    All slots of segment 6 left meanwhile.
    """
    host = ["host-2"]
    faults = [
        (host, "notice", 2.5, 2.8),
        (host, "cut", 2.7, 6.9, "tower", "host"),
        (host, "wipe", 6.8, 7.0),
    ]
    _, rows = rehearse(faults, hosts=2, segments=10)
    gone = sorted({row.segment for row in rows if row.absent == "gone"})
    conclude(6 not in gone, f"gone from segments {gone}")
