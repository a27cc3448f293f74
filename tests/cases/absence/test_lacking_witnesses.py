"""No run is kept for lack of a witness, wherever a host reads the feed and whenever it came."""

import os

from cases.harness.case import conclude, need, wait_for
from cases.harness.cluster import COLLECTORS, FORTY_PHONES, TOWERS, cluster_with_far, small_cluster
from cases.harness.commands import as_json, call, summary
from cases.marks import fault_case


def let_a_start_hang(cluster, run):
    """Host 2's restart waits for a named pipe, as for a disk that hangs, until it is killed."""
    run.at(1.5)
    cluster.kill("host-2")
    label = cluster.data("host-2") / "node.json"
    aside = label.rename(label.with_name("aside"))
    os.mkfifo(label)
    cluster.start("host-2")
    run.at(8)
    cluster.kill("host-2")
    aside.replace(label)
    cluster.start("host-2")


@fault_case("Q308")
def test_a_hang_is_not_kept_for_lack_of_the_towers_reports():
    """They reach no collector until the run is over."""
    cluster, parted_from = cluster_with_far(TOWERS, 2, FORTY_PHONES)
    options = "--segments=14", "--receivers-per-host=1", "--stand-ins=never", "--wait=3"
    run = cluster.run("run", *options).on_air()
    with parted_from(COLLECTORS):
        let_a_start_hang(cluster, run)
        first = run.result()["verdict"]
    is_broken = wait_for(lambda: cluster.fetch("run", "--wait=5").verdict == "broken", 60)
    conclude(first != "kept" and is_broken, f"{first} without the towers; broken with: {is_broken}")


@fault_case("Q301")
def test_the_towers_witness_the_hang_of_a_host_that_was_added():
    cluster = small_cluster(1, FORTY_PHONES, pool=True).start().serving()
    call("add-hosts", cluster.path, "--count=1", check=True)
    cluster.start("host-2")

    def are_ready():
        return all(node["ready"] for node in as_json("status", cluster.path)["nodes"])

    need(wait_for(are_ready, 60), "the added host did not get ready")
    run = cluster.run("run", "--segments=11", "--stand-ins=never").on_air()
    let_a_start_hang(cluster, run)
    verdict = run.result()
    conclude(verdict["verdict"] == "broken" and verdict["slowest_resume"] > 2, summary(verdict))


@fault_case("Q101", cores=3)
def test_a_silent_host_that_a_relay_still_feeds_is_not_lost():
    """The towers feed eight hosts. The ninth is cut off from the collectors alone."""
    cluster, parted_from = cluster_with_far(["host-9"], 9, FORTY_PHONES)
    options = "--segments=8", "--receivers-per-host=1", "--stand-ins=always", "--wait=10"
    run = cluster.run("run", *options).on_air()
    with parted_from(COLLECTORS):
        verdict = run.result()
    found = verdict["verdict"], verdict["unreported_hosts"], verdict["hosts_gone"]
    conclude(found == ("incomplete", ["host-9"], []), f"{found}; {summary(verdict)}")


@fault_case("N402", cores=1)
def test_a_run_marks_its_directory_again_when_it_copies_more():
    """The case removes the mark, as a fetch into that directory does when it ends."""
    cluster = small_cluster(1, FORTY_PHONES).start().serving()
    run = cluster.run("run", "--segments=100").on_air()
    mark = run.out / "fetch-unfinished"
    run.at(2)
    need(mark.exists(), "the directory had no mark")
    mark.unlink()
    is_back = wait_for(mark.exists, 30)
    conclude(is_back, f"the mark is back: {is_back}")
