"""A verdict has just the faults that struck, and `stop` ends a run whatever they hold."""

import re
import signal
import time

from cases.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for
from cases.harness.cluster import (
    FORTY_PHONES,
    FOUR_PHONES,
    STORES,
    TOWERS,
    Cluster,
    cluster_with_far,
    dropping,
    far_machine,
    small_cluster,
)
from cases.harness.commands import fault, faults, rows
from cases.harness.processes import children
from cases.harness.runs import Command
from cases.marks import case, fault_case


def struck_in(verdict, action):
    return [event["node"] for event in verdict["events"] if event["what"] == action]


def stop(cluster, *options):
    return Command("stop", cluster.path, *options).finish()


def drill(cluster, action, names, *options):
    """Returns a run whose faults hold those nodes for good."""
    run = cluster.run("drill", faults(*((0.2, action, name, 600) for name in names)), *options)
    run.on_air()
    has_struck = wait_for(lambda: all(f"{action} {name}." in run.said for name in names), 10)
    need(has_struck, f"no fault struck: {run.said}")
    return run


@fault_case("M521")
def test_supervisors_say_what_became_of_the_faults():
    """The operator dies after one fault, during two and before a fourth. One of the two then ends
    early, with its supervisor. That must show with and without the operator's log.
    """
    cluster = Cluster(2, FOUR_PHONES).start().serving()
    pauses = faults(
        (0.2, "pause", "store-3", 0.2),
        (1, "pause", "tower-2", 600),
        (1.2, "pause", "store-2", 600),
        (4.5, "pause", "host-1", 0.2),
    )
    run = cluster.run("run", "--segments=5", pauses).on_air()
    run.at(2.5)
    run.kill()
    cluster.kill("tower-2")
    cluster.start("tower-2")
    run.at(7)
    verdicts = [cluster.fetch(out).json for out in ("run", "without-log")]
    told = [(verdict["headline"], struck_in(verdict, "pause")) for verdict in verdicts]
    warning = "1 fault was not tried, and 1 fault was not seen through"
    conclude(
        all(
            headline.endswith(warning) and struck == ["store-3", "tower-2", "store-2"]
            for headline, struck in told
        ),
        f"the headlines and pauses: {told}",
    )


@fault_case("T303")
def test_an_order_that_never_came_is_no_fault():
    """The operator loses its network just before a restart."""
    enter_namespaces()
    far = far_machine("1gbit")
    cluster = Cluster(1, FOUR_PHONES, place=lambda name: "198.18.0.1").start()
    run = cluster.run("run", "--segments=6", faults((1.5, "restart", "tower-1")), prefix=far)
    run.on_air()
    before = children(cluster.nodes["tower-1"].pid)
    run.at(0.5)
    with dropping():
        run.at(6)
    verdict = run.result()
    need(children(cluster.nodes["tower-1"].pid) == before, "the tower did restart")
    conclude(
        verdict["headline"].endswith("1 fault was not tried") and not struck_in(verdict, "restart"),
        f"{verdict['headline']}, with the events {verdict['events']}",
    )


@fault_case("T302")
def test_a_run_that_outlives_a_stop_has_its_later_faults():
    """The towers do not hear the store, so `stop` fails."""
    cluster, parted_from = cluster_with_far(TOWERS, 1, FOUR_PHONES)
    run = cluster.run("run", "--segments=600", faults((7, "restart", "host-1"))).on_air()
    before = children(cluster.nodes["host-1"].pid)
    with parted_from(STORES):
        failed = stop(cluster, "--wait=2")
        need("does not hear the store" in failed.verdict, f"stop said: {failed.verdict}")
        struck = wait_for(lambda: children(cluster.nodes["host-1"].pid) != before, 15)
    conclude(struck, f"the run said: {run.said}")


def conclude_that_stop_ends_a_pause_of(names):
    cluster = Cluster(1, FOUR_PHONES).start().serving()
    run = drill(cluster, "pause", names, "--segments=600")
    stopped = stop(cluster)
    has_ended = wait_for(lambda: "The run was stopped." in run.said, 10)
    are_awake = all(cluster.metric(name, "ready") is not None for name in names)
    conclude(
        f"run {stopped.json.get('stopped')} of" in run.said and has_ended and are_awake,
        f"stop said {stopped.json}; awake: {are_awake}; the run said: {run.said}",
    )


@fault_case("T304")
def test_stop_wakes_both_towers():
    conclude_that_stop_ends_a_pause_of(TOWERS)


@fault_case("T305")
def test_stop_wakes_the_store():
    conclude_that_stop_ends_a_pause_of(STORES[:2])


@fault_case("T507")
def test_stop_lifts_a_fault_that_outlasts_the_broadcast():
    cluster = Cluster(2, FOUR_PHONES).start().serving()
    run = drill(cluster, "kill", ["host-2"], "--segments=2")
    run.at(4)
    status = stop(cluster).status
    is_back = wait_for(lambda: cluster.metric("host-2", "ready") == 1, 10)
    conclude(
        status == 0 and is_back and run.finish(20).status is not None,
        f"stop exits {status}, and the run {run.status}; the host is back: {is_back}",
    )


@fault_case("T310")
def test_a_stopped_run_has_no_rows_after_its_end():
    """A host stands still across the stop, while faults hold both towers down."""
    cluster = Cluster(1, FOUR_PHONES).start().serving()
    run = drill(cluster, "kill", TOWERS, "--segments=600", "--set=segment_ms=500")
    run.at(1.5)
    cluster.signal(signal.SIGSTOP, "host-1")
    need(stop(cluster).status == 0, "stop failed")
    last = (time.monotonic() - run.zero) / 0.5 + 1
    time.sleep(4)
    cluster.signal(signal.SIGCONT, "host-1")
    run.wait()
    time.sleep(1)
    cluster.await_reports()
    cluster.fetch("drill", "--wait=1")
    segments = {row.segment for row in rows(run.out)}
    need(segments, "the run has no rows")
    conclude(max(segments) <= last, f"stopped by segment {last:.0f}, with rows to {max(segments)}")


@fault_case("V70")
def test_a_fault_after_the_last_deadline_does_not_count_as_tried():
    """The last deadline is at 5 s, but `run` waits until 9 s for a host that is down.

    With --control, the host is back at once.
    """
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    late = [(8, "kill", tower, 1) for tower in TOWERS]
    struck = faults((2.5, "kill", "host-2", 0.1 if CONTROL else 6.5), *late)
    run = cluster.run("drill", "--segments=4", struck)
    headline = run.result()["headline"]
    need("too early for 2 faults" in run.said, "the faults are not after the end")
    conclude("2 faults were not tried" in headline, headline)


@case("V472")
def test_run_asks_for_an_open_file_more_for_each_node_with_a_fault():
    def needed(name, drill):
        (TMP / name).mkdir()
        cluster = Cluster(3, FOUR_PHONES.read_text() + drill, home=TMP / name)
        refused = cluster.run("match", prefix=["prlimit", "--nofile=200"]).finish()
        asked = re.search(r"this cluster needs (\d+)", refused.said)
        need(asked, refused.said)
        return int(asked[1])

    pauses = [fault(at, "pause", f"host-{host}", 0.1) for at, host in ((1, 1), (2, 2), (3, 1))]
    more = needed("struck", "".join(pauses)) - needed("calm", "")
    conclude(more == 2, f"{more} more for faults on two nodes")
