"""A run has the air until its last segment is sealed, and `status` knows when it has."""

import signal

from cases.harness.case import conclude, need, wait_for
from cases.harness.cluster import FOUR_PHONES, STORES, TOWERS, cluster_with_far, small_cluster
from cases.harness.commands import as_json, sets, summary
from cases.harness.processes import family, send, words_of
from cases.marks import fault_case


@fault_case("Q305")
def test_a_second_run_does_not_end_one_between_its_last_block_and_its_deadline():
    """The first has one block, until 8 s. Its receiver is stopped, so it is sealed at 16 s."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    timing = sets(segment_ms=8000, deadline_ms=8000, spread_ms=0)
    first = cluster.run("first", "--segments=1", "--wait=5", *timing).on_air()
    processes = family(cluster.nodes["host-1"].pid)
    receivers = [pid for pid in processes if words_of(pid)[0].endswith("layercast-receiver")]
    need(receivers, "the host has no receiver")
    send(receivers, signal.SIGSTOP)
    first.at(8.5)
    second = cluster.run("second", "--segments=1")
    second.wait()
    verdict = first.result()
    conclude(not verdict["unreported"], f"{summary(verdict)}; the second said: {second.said}")


@fault_case("KB28")
def test_a_run_that_waits_for_the_towers_is_not_replaced_meanwhile():
    """They do not hear the store until the second run has given up."""
    cluster, parted_from = cluster_with_far(TOWERS, 1, FOUR_PHONES)
    need(wait_for(lambda: as_json("status", cluster.path)["ready"], 60), "it did not get ready")
    with parted_from(STORES):
        first = cluster.run("first", "--segments=1", "--wait=200")
        need(wait_for(cluster.runs, 60), f"the first run was not stored: {first.said}")
        second = cluster.run("second", "--segments=1", "--wait=3")
        need(second.refused(), second.said)
    conclude(first.goes_on_air(), f"the first said: {first.said}; the second: {second.said}")


@fault_case("Q306", cores=1)
def test_status_does_not_say_that_a_run_could_start_while_the_air_is_taken():
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("first", "--segments=600").on_air()
    status = as_json("status", cluster.path)
    conclude(not status["ready"] and "--replace" in status["obstacles"][-1], status["obstacles"])


@fault_case("N403")
def test_a_second_run_leaves_the_towers_time_for_their_last_roll():
    """A host says goodbye near the end, and a second user asks until the air is free."""
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    first = cluster.run("first", "--segments=6", "--wait=12").on_air()
    first.at(3.3)
    cluster.stop("host-2")
    first.at(4.5)
    for number in range(100):
        if not cluster.run(f"second-{number}", "--segments=1", "--min-hosts=1").refused():
            break
    verdict = first.result()
    conclude(not verdict["unreported"], summary(verdict))
