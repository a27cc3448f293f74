"""A run has the air until its last segment is sealed, and `status` knows when it has."""

import signal

from cases.harness.case import conclude, need
from cases.harness.cluster import FOUR_PHONES, small_cluster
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


@fault_case("Q306", cores=1)
def test_status_does_not_say_that_a_run_could_start_while_the_air_is_taken():
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("first", "--segments=600").on_air()
    status = as_json("status", cluster.path)
    conclude(not status["ready"] and "--replace" in status["obstacles"][-1], status["obstacles"])
