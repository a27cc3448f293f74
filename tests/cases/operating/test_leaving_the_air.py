"""A run leaves the air when it should, whatever its towers know, and `run` says why."""

import re
import signal
import time

from cases.harness.case import CONTROL, conclude, need, wait_for
from cases.harness.cluster import FOUR_PHONES, STORES, TOWERS, small_cluster
from cases.harness.commands import as_json, rows, run_id
from cases.harness.shim import shim
from cases.marks import fault_case


def stop(cluster):
    answer = as_json("stop", cluster.path)
    need("stopped" in answer, f"stop failed: {answer}")
    return answer["stopped"]


def slots_aired(cluster):
    return sum(cluster.metric(name, "tower_slots_aired_total") or 0 for name in TOWERS)


@fault_case("V220", cores=1)
def test_stop_ends_a_run_whose_time_only_its_operator_knows():
    """Every machine reboots while the operator's sleeps."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=300").on_air()
    run.process.send_signal(signal.SIGSTOP)
    cluster.kill()
    for tower in TOWERS:
        (cluster.data(tower) / "run.clock").unlink(missing_ok=True)
    cluster.start().serving()
    time.sleep(2)  # For so long, a tower that starts says that it may be on air.
    stopped = stop(cluster)
    run.process.send_signal(signal.SIGCONT)
    wait_for(lambda: run.status is not None or slots_aired(cluster), 60)
    conclude(
        stopped == run_id("match") and run.status == 1 and not slots_aired(cluster),
        f"stopped {stopped}; `run` exits {run.status}, and {slots_aired(cluster):.0f} slots aired",
    )


@fault_case("V221", cores=1)
def test_run_calls_a_stop_a_stop():
    """The first stands still before air time. The second lingers, since its host does."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    early = cluster.run("early", "--segments=300")
    need(wait_for(lambda: "cluster's run" in cluster.log("tower-1"), 60, 0.002), "no start")
    early.process.send_signal(signal.SIGSTOP)
    stop(cluster)
    early.process.send_signal(signal.SIGCONT)
    early.finish(30)

    late = cluster.run("late", "--segments=300").on_air()
    cluster.signal(signal.SIGSTOP, "host-1")
    stop(cluster)
    late.wait()
    last_words = late.said.partition("The run was stopped.")[2]
    conclude(
        "run was stopped" in early.said and last_words and not re.search("[Oo]ff air", last_words),
        f"{early.said}\n{late.said}",
    )


@fault_case("V73b", cores=1)
def test_hosts_date_a_stop_that_no_tower_or_member_can():
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=300").on_air()
    run.kill()
    cluster.kill(*TOWERS, *STORES)
    cluster.start(*STORES).serving()
    stop(cluster)
    stopped_s = time.monotonic() - run.zero
    run.at(stopped_s + 5)
    cluster.start()
    need(wait_for(lambda: "cluster's run" in cluster.log("host-1").partition("time is")[2], 30), "")
    cluster.await_reports()
    cluster.fetch("match", "--wait=2")
    last = max(row.segment for row in rows(run.out))
    conclude(last <= stopped_s + 1, f"stopped by {stopped_s:.1f} s, with rows to segment {last}")


@fault_case("V222", cores=1)
def test_a_tower_that_missed_the_stop_and_starts_alone_stays_off_air():
    """With --control, the store is there too."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("match", "--segments=300").on_air().kill()
    cluster.kill("tower-2")
    stop(cluster)
    cluster.kill(*(name for name in cluster.nodes if not CONTROL or name not in STORES))
    cluster.start("tower-2")
    conclude(not wait_for(lambda: slots_aired(cluster), 5), f"{slots_aired(cluster):.0f} aired")


@fault_case("KA20", cores=1)
def test_a_host_that_dies_just_after_the_trial_leaves_one_run_on_air():
    """It is the only host. The members take 300 ms to sync, which holds that moment open."""
    cluster = small_cluster(1, FOUR_PHONES)
    cluster.start(*STORES, prefix=shim(SYNC_MS=300)).start().serving()
    cluster.run("old", "--segments=300").on_air().kill()
    new = cluster.run("new", "--replace", "--segments=300", "--wait=5")
    need(wait_for(lambda: "Taking the air" in new.said, 60, 0.002), f"no trial: {new.said}")
    cluster.kill("host-1")
    new.goes_on_air()
    on_air = as_json("status", cluster.path)["run"]
    conclude(on_air, f"on air: {on_air}; the new run said: {new.said[-200:]}")


@fault_case("V182", cores=1)
def test_a_stopped_run_expires_once_it_is_fetched():
    """Nothing fails, and every host has delivered all that it will ever have.

    With --control, the run plays to its end.
    """
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", f"--segments={3 if CONTROL else 60}").on_air()
    run.at(3.5)
    if not CONTROL:
        stop(cluster)
    run.result()
    cluster.fetch("match", "--wait=1")
    need(cluster.runs()[run_id("match")]["collected"], "it was not collected")
    for number in range(4):
        later = cluster.run(f"later-{number}", "--segments=1").result()
        need(later["unreported"] == 0, "not whole")
    conclude(run_id("match") not in cluster.runs(), f"it keeps {len(cluster.runs())} runs")


@fault_case("V187", cores=1)
def test_stop_names_no_run_that_had_played_to_its_end():
    """Nobody has fetched it, and both towers are down.

    With --control, they are up.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=1").on_air()
    run.kill()
    run.at(6)
    if not CONTROL:
        cluster.stop(*TOWERS)
    stopped = stop(cluster)
    conclude(stopped is None, f"it says that it stopped {stopped}")


@fault_case("V189", cores=1)
def test_a_fetch_knows_of_a_stop_in_the_last_segment():
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=1", "--set=segment_ms=10000").on_air()
    need(stop(cluster), "nothing was stopped")
    run.kill()
    said = cluster.fetch("match").said
    conclude("left the air before its end" in said, said)


@fault_case("V224", cores=1)
def test_run_does_not_take_its_own_pause_for_the_towers_silence():
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=8").on_air()
    run.process.send_signal(signal.SIGSTOP)
    run.at(6)
    run.process.send_signal(signal.SIGCONT)
    run.wait()
    conclude("Perhaps off air" not in run.said, run.said)
