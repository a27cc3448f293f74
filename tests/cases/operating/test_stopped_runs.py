"""What becomes of a run that is stopped."""

import re
import shutil
import signal
import time

from cases.harness.case import CONTROL, TMP, conclude, need, need_within, wait_for
from cases.harness.cluster import FORTY_PHONES, FOUR_PHONES, STORES, TOWERS, small_cluster
from cases.harness.commands import as_json, call, faults, rows, run_id, summary
from cases.harness.shim import shim
from cases.marks import fault_case


@fault_case("V23")
def test_a_stopped_run_does_not_return_when_the_towers_start_before_the_store():
    """The cluster ends as soon as `stop` has succeeded, and the towers are the first to return.
    The members' disks take 300 ms to sync, which only makes it certain.

    With --control, it ends four seconds later.
    """
    cluster = small_cluster(1, FOUR_PHONES)
    cluster.start(*STORES, prefix=shim(SYNC_MS=300)).start().serving()
    cluster.run("match", "--segments=300").on_air().kill()
    is_stopped = call("stop", cluster.path).returncode == 0
    time.sleep(4 if CONTROL else 0)
    cluster.kill(*TOWERS)
    cluster.kill()
    cluster.start(*TOWERS)

    def aired():
        return sum(cluster.metric(name, "tower_slots_aired_total") or 0 for name in TOWERS)

    returned = is_stopped and wait_for(lambda: aired() > 0, 5)
    conclude(not returned, f"{aired():.0f} slots aired after `stop`")


@fault_case("V71")
def test_a_machine_that_wakes_after_the_run_neither_strikes_nor_spoils_it():
    """A member's machine stands still from just before its fault until the run is over.

    With --control it does not, and `stop` lifts the same fault after the run.
    """
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    run = cluster.run("drill", "--segments=6", faults((1, "kill", "store-3", 60))).on_air()
    run.at(0.5)
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, "store-3")
    need(run.result()["verdict"] == "kept", run.json["headline"])
    time.sleep(1)
    cluster.signal(signal.SIGCONT, "store-3")
    time.sleep(1)
    need(call("stop", cluster.path).returncode == 0, "stop failed")
    later = cluster.fetch("drill").json
    conclude(later["verdict"] == "kept", f"{later['verdict']}: {later['reasons']}")


@fault_case("V72")
def test_no_fault_strikes_after_a_stop_that_follows_the_last_block():
    """`run` still waits for a host that has lost its disk.

    With --control the run is longer, so `stop` finds it on air.
    """
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    struck = faults(*[(10, "kill", tower, 60) for tower in TOWERS])
    run = cluster.run("drill", f"--segments={30 if CONTROL else 4}", struck).on_air()
    run.at(3.5)
    cluster.kill("host-2")
    cluster.wipe("host-2")
    cluster.start()
    run.at(6)
    need(call("stop", cluster.path).returncode == 0, "stop failed")
    need_within(time.monotonic() - run.zero - 6, 4, "stop was slow")
    run.at(13)
    dead = [tower for tower in TOWERS if cluster.metric(tower, "ready") is None]
    conclude(not dead, f"killed after `stop`: {dead}; the status of `run` is {run.status}")


@fault_case("V73")
def test_a_run_that_is_stopped_while_both_towers_are_dead_ends():
    """With --control, one tower lives."""
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    run = cluster.run("match", "--segments=16", "--wait=8").on_air()
    run.at(2.5)
    cluster.kill(*TOWERS[: 1 if CONTROL else 2])
    need(as_json("stop", cluster.path).get("stopped") == run_id("match"), "stop failed")
    stopped_s = time.monotonic() - run.zero
    need_within(stopped_s - 2.5, 9.5, "stop was slow")
    run.at(17)
    cluster.start()
    run.wait()
    time.sleep(2)
    verdict = cluster.fetch("match", "--wait=2").json
    last = max(row.segment for row in rows(run.out))
    conclude(
        verdict["verdict"] == "incomplete" and last <= stopped_s + 1,
        f"stopped by {stopped_s:.0f} s, with rows to segment {last}: {summary(verdict)}",
    )


@fault_case("V74")
def test_towers_that_stop_wakes_after_the_last_deadline_still_confirm_the_decodes():
    """Both die once they have sent every slot. With --control, the faults end by themselves."""
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    struck = faults(*[(4.5, "kill", tower, 8 if CONTROL else 60) for tower in TOWERS])
    run = cluster.run("drill", "--segments=5", struck).on_air()
    run.at(7)
    if not CONTROL:
        need(call("stop", cluster.path).returncode == 0, "stop failed")
    run.wait()
    run.at(15)
    time.sleep(2)
    verdict = cluster.fetch("drill", "--wait=8").json
    conclude(verdict["verdict"] == "kept", f"{verdict['verdict']}: {verdict['reasons']}")


@fault_case("V163")
def test_a_stop_that_ends_a_starting_runs_operator_ends_that_run_too():
    """Once a tower has its settings, `run` waits for a lacking collector, and then stands still."""
    cluster = small_cluster(2, FORTY_PHONES)
    cluster.start(*(name for name in cluster.names if name != "collector-3")).serving()
    run = cluster.run("run", "--segments=100")

    def has_reached_a_tower():
        named = re.search(r"It is run (\w{16})", run.said)
        return named and named[1] in cluster.log("tower-1")

    need(wait_for(has_reached_a_tower, 30, 0.002), "it did not start")
    run.process.send_signal(signal.SIGSTOP)
    stopped = as_json("stop", cluster.path).get("stopped")
    run.process.send_signal(signal.SIGCONT)
    status = run.finish(30).status
    slots = sum(cluster.metric(tower, "tower_slots_aired") or 0 for tower in TOWERS)
    conclude(
        bool(stopped) and status is not None and not slots,
        f"stopped {stopped}; the status of `run` is {status}; {slots} slots aired",
    )


@fault_case("V75")
def test_hosts_that_the_next_run_wakes_account_for_their_whole_gap():
    """Faults kill every node. With --control, they end by themselves under their own `run`."""
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    struck = faults(*[(1, "kill", name, 7 if CONTROL else 60) for name in cluster.names])
    run = cluster.run("drill", "--segments=18", struck).on_air()
    if CONTROL:
        run.wait()
    else:
        run.at(6)
        run.kill()
        cluster.run("next", "--replace", "--segments=2").wait()
    cluster.fetch("drill", "--wait=3")
    segments = {row.segment for row in rows(run.out) if row.phone == 0}
    holes = sorted(set(range(max(segments, default=0))) - segments)
    conclude(not holes, f"host-1 has rows for {sorted(segments)}, and none for {holes}")


@fault_case("N202")
def test_stop_lifts_the_fault_of_a_host_that_its_layout_lacks():
    """A colleague's copy of the cluster's directory is from before `add-hosts`.

    With --control, `stop` is given the new one.
    """
    cluster = small_cluster(1, FORTY_PHONES, pool=True).start().serving()
    older = shutil.copytree(cluster.path, TMP / "colleague")
    call("add-hosts", cluster.path, "--count=1", check=True)
    cluster.start("host-2")

    def are_ready():
        return all(node["ready"] for node in as_json("status", cluster.path)["nodes"])

    need(wait_for(are_ready, 60), "the added host did not get ready")
    run = cluster.run("match", "--segments=600", faults((0.5, "pause", "host-2", 600))).on_air()
    need(wait_for(lambda: not are_ready(), 60), "the fault did not strike")
    need(call("stop", cluster.path if CONTROL else older).returncode == 0, "stop failed")
    run.kill()
    conclude(wait_for(are_ready, 5), "whether the added host is ready after `stop`")
