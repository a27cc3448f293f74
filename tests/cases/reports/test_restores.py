"""Nodes that are restored from a backup spoil nothing that the others have kept."""

import os
import signal
import time

from cases.harness.case import CONTROL, conclude, need, wait_for
from cases.harness.cluster import (
    COLLECTORS,
    FORTY_PHONES,
    FOUR_PHONES,
    STORES,
    TOWERS,
    small_cluster,
)
from cases.harness.commands import call, faults, rows, run_id, sets, summary
from cases.marks import fault_case


@fault_case("V20")
def test_the_latest_run_is_fetched_after_the_members_are_restored():
    """The towers still have its settings and the collectors its reports, so it needs no directory
    of the operator's.

    With --control, the members only restart.
    """
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    cluster.run("older", "--segments=1").result()
    cluster.stop(*STORES)
    cluster.back_up(*STORES)
    cluster.start().serving()
    cluster.run("newer", "--segments=2").on_air().kill()
    time.sleep(4)
    cluster.await_reports()
    cluster.stop(*STORES)
    if not CONTROL:
        cluster.restore(*STORES)
    cluster.start().serving()
    listed = wait_for(lambda: run_id("newer") in cluster.runs(), 10, 0.5)
    fetched = cluster.fetch("copy", "--wait=5")
    is_newer = fetched.status in (0, 1) and run_id("copy") == run_id("newer")
    conclude(
        listed and is_newer,
        f"the newer run is listed: {listed}, and fetched: {is_newer}; "
        f"the fetch exits {fetched.status} with {fetched.verdict}",
    )


@fault_case("V20b")
def test_a_stopped_run_that_the_store_has_lost_is_fetched_and_collected():
    """It never reaches its last segment, and could not expire unless it counted as over.

    With --control, the members only restart.
    """

    def is_collected():
        cluster.fetch("copy", "--wait=1", "--write-off=host-1")
        return cluster.runs()[run_id("newer")]["collected"]

    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("older", "--segments=1").result()
    cluster.stop(*STORES)
    cluster.back_up(*STORES)
    cluster.start().serving()
    cluster.run("newer", "--segments=300").on_air().kill()
    need(call("stop", cluster.path).returncode == 0, "stop failed")
    cluster.await_reports()
    cluster.stop(*STORES)
    if not CONTROL:
        cluster.restore(*STORES)
    cluster.start().serving()
    need(wait_for(lambda: run_id("newer") in cluster.runs(), 10, 0.5), "the run is not listed")
    said = cluster.fetch("copy", "--wait=1").said
    is_newer = run_id("copy") == run_id("newer")
    collected = is_newer and wait_for(is_collected, 20, 0.5)
    conclude(
        collected and "has no run" not in said,
        f"the newer run is fetched: {is_newer}, and collected: {collected}; {said}",
    )


@fault_case("V21")
def test_a_whole_directory_keeps_its_verdict_after_the_collectors_are_restored():
    """It holds every report that the collectors lost, so their loss casts no doubt on it.

    With --control, the collectors only restart.
    """
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    cluster.stop(*COLLECTORS)
    cluster.back_up(*COLLECTORS)
    cluster.start()
    verdict = cluster.run("match", "--segments=8", faults((2.5, "kill", "host-2", 2))).result()
    before = set(rows("match"))
    cluster.stop(*COLLECTORS)
    if not CONTROL:
        cluster.restore(*COLLECTORS)
    cluster.start()
    time.sleep(5)
    fetched = cluster.fetch("match", "--wait=5")
    changed = set(rows("match")) - before
    conclude(
        fetched.verdict == verdict["verdict"] and not changed,
        f"the {verdict['verdict']} run is now {fetched.verdict}, and {len(changed)} rows "
        f"changed to {sorted({row.absent or row.cause for row in changed})}",
    )


def newly_off_air():
    return sum(row.cause == "off_air" for row in set(rows("copy")) - set(rows("match")))


@fault_case("V22")
def test_restored_towers_and_collectors_do_not_put_aired_segments_off_air():
    """Collectors and towers are backed up while the hosts are away, with one tower always on
    air. After a later run those five are restored, and start first. The others keep their disks.

    With --control, they only restart.
    """
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=13").on_air()
    run.at(1.5)
    cluster.stop("host-1", "host-2")
    run.at(5)
    cluster.stop(*COLLECTORS)
    cluster.back_up(*COLLECTORS)
    cluster.start(*COLLECTORS)
    for name in TOWERS:
        cluster.stop(name)
        cluster.back_up(name)
        cluster.start(name)
        time.sleep(1.5)
    cluster.start()
    verdict = run.result()
    cluster.run("later", "--segments=3").result()
    cluster.stop()
    if not CONTROL:
        cluster.restore(*COLLECTORS, *TOWERS)
    cluster.start(*COLLECTORS, *TOWERS)
    time.sleep(2)
    cluster.start().serving()
    fetched = cluster.fetch("copy", "--run", run_id("match"), "--wait=3")
    off_air = newly_off_air()
    conclude(
        off_air == 0,
        f"the run was {verdict['verdict']}; "
        f"the copy is {fetched.verdict} with {off_air} more rows off air",
    )


@fault_case("KA37")
def test_a_restore_of_all_nodes_puts_no_aired_segment_off_air():
    """The backup is made on air, so what aired after it must be unreported.

    With --control, they only restart.
    """
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=12").on_air()
    run.at(2.5)
    cluster.stop()
    cluster.back_up(*cluster.names)
    cluster.start()
    run.result()
    cluster.stop()
    if not CONTROL:
        cluster.restore(*cluster.names)
    fetched = cluster.start().serving().fetch("copy", "--wait=3")
    off_air = newly_off_air()
    conclude(off_air == 0, f"the copy is {fetched.verdict} with {off_air} more rows off air")


def restore_all_nodes_on_air(in_place):
    def await_video(out, after, count):
        def played():
            cluster.fetch(out, "--wait=0")
            return {row.segment for row in rows(out) if row.layer > 0 and row.segment > after}

        need(wait_for(lambda: len(played()) >= count, 60), "the run is not on air")
        return played()

    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("match", "--segments=300").on_air().kill()
    before = await_video("match", -1, 1)
    cluster.stop()
    cluster.back_up(*cluster.names)
    cluster.start().serving()
    aired = await_video("match", max(before), 5)
    cluster.stop()
    if not CONTROL:
        (cluster.roll_back if in_place else cluster.restore)(*cluster.names)
    cluster.start().serving()
    need(wait_for(cluster.runs, 60), "the store does not answer")
    await_video("copy", max(aired), 1)
    denied = aired & {row.segment for row in rows("copy") if row.cause == "off_air"}
    conclude(not denied, f"segments {sorted(denied)} were played, and are off air")


@fault_case("KA37b")
def test_nor_does_it_if_the_restored_nodes_go_on_with_the_run():
    """With --control, they only restart."""
    restore_all_nodes_on_air(in_place=False)


@fault_case("V200")
def test_nor_if_their_volumes_are_rolled_back():
    """With --control, they only restart."""
    restore_all_nodes_on_air(in_place=True)


def with_a_backup_of_the_collectors(hosts):
    cluster = small_cluster(hosts, FORTY_PHONES).start().serving()
    cluster.stop(*COLLECTORS)
    cluster.back_up(*COLLECTORS)
    return cluster.start()


def restore_the_collectors(cluster):
    cluster.stop(*COLLECTORS)
    cluster.restore(*COLLECTORS)
    cluster.start(*COLLECTORS)
    noticed = wait_for(lambda: all("have lost reports" in cluster.log(one) for one in TOWERS), 60)
    need(noticed, "the towers did not notice the loss")


def conclude_from_rows_down_after_a_restore(cluster):
    down = {row for row in rows("match") if row.absent == "down"}
    need(down, "the kill left no gap")
    restore_the_collectors(cluster)
    fetched = cluster.fetch("match", "--wait=2")
    changed = down - set(rows("match"))
    conclude(not changed, f"the run is {fetched.verdict}, and {len(changed)} rows changed")


@fault_case("V181", cores=1)
def test_a_directory_with_a_lost_host_keeps_its_rows_after_the_collectors_are_restored():
    """As V21, but another host vanishes, and so owes reports for good."""
    cluster = with_a_backup_of_the_collectors(3)
    run = cluster.run("match", "--segments=14", faults((2.5, "kill", "host-2", 2))).on_air()
    run.at(9)
    cluster.kill("host-3")
    need(run.result()["unreported"] == 0, "the loss of host-3 was not settled")
    conclude_from_rows_down_after_a_restore(cluster)


@fault_case("V181b", cores=1)
def test_so_it_does_beside_a_host_that_is_written_off():
    """That one is replaced on an empty disk before anything proves it gone."""
    cluster = with_a_backup_of_the_collectors(4)
    options = "--segments=14", "--wait=6", faults((2.5, "kill", "host-2", 2))
    run = cluster.run("match", *options).on_air()
    run.at(9)
    cluster.kill("host-3", "host-4")
    cluster.wipe("host-4")
    cluster.start("host-4")
    owing = run.result()["unreported_hosts"]
    need(len(owing) == 1, f"not just host-4 is unreported: {owing}")
    call("report", run.out, "--write-off=host-4")
    conclude_from_rows_down_after_a_restore(cluster)


@fault_case("V350", cores=1)
def test_a_fault_whose_record_the_collectors_have_lost_is_not_called_untried():
    """With --control, they keep their disks."""
    cluster = with_a_backup_of_the_collectors(2)
    cluster.run("match", "--segments=3", faults((0.5, "kill", "store-1", 1))).result()
    if not CONTROL:
        restore_the_collectors(cluster)
    cluster.fetch("copy", "--wait=5")
    headline = call("report", "copy").stdout.partition("\n")[0]
    is_doubted = "1 fault was not seen through" in headline
    conclude("not tried" not in headline and is_doubted != CONTROL, headline)


def roll_a_host_back_into_its_gap(starts):
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=8").on_air()
    run.at(2.5)
    cluster.kill("host-2")
    cluster.back_up("host-2")
    run.at(4.5)
    cluster.start()
    run.result()
    down = {row for row in rows("match") if row.absent == "down"}
    need(down, "the kill left no gap")
    cluster.stop()
    if not CONTROL:
        cluster.roll_back("host-2")
    for _ in range(starts):
        cluster.kill()
        cluster.start("host-1", "host-2")
        time.sleep(3)
    cluster.start().await_reports()
    fetched = cluster.fetch("match", "--wait=2")
    changed = down - set(rows("match"))
    conclude(not changed, f"the run is {fetched.verdict}, and {len(changed)} rows changed")


@fault_case("V180", cores=1)
def test_a_host_whose_volume_is_rolled_back_spoils_no_finished_run():
    """The hosts then start before the other nodes. With --control, it keeps its disk."""
    roll_a_host_back_into_its_gap(starts=1)


@fault_case("V353", cores=1)
def test_nor_if_it_is_killed_before_it_hears_a_collector():
    """With --control, it keeps its disk."""
    roll_a_host_back_into_its_gap(starts=2)


@fault_case("V350b")
def test_nor_is_a_fault_untried_that_struck_after_the_backup_of_every_node():
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=9", faults((7.5, "pause", "store-1", 0.2))).on_air()
    cluster.stop()
    cluster.back_up(*cluster.names)
    cluster.start()
    need("not tried" not in run.result()["headline"], "the fault did not strike")
    cluster.stop()
    cluster.restore(*cluster.names)
    headline = cluster.start().serving().fetch("copy", "--wait=3").json["headline"]
    conclude(headline.endswith("1 fault was not seen through"), headline)


@fault_case("V370", cores=1)
def test_nor_is_a_fault_untried_if_the_towers_are_restored_too():
    """The hosts give their reports again. With --control, all keep their disks."""
    lost = (*COLLECTORS, *TOWERS)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    cluster.stop(*lost)
    cluster.back_up(*lost)
    run = cluster.start().run("match", "--segments=4", faults((0.5, "pause", "store-1", 0.5)))
    need("not tried" not in run.result()["headline"], "the fault did not strike")
    cluster.stop(*lost)
    if not CONTROL:
        cluster.restore(*lost)
    cluster.start().await_reports()
    headline = cluster.fetch("copy", "--wait=8").json["headline"]
    conclude("not tried" not in headline, headline)


@fault_case("V420")
def test_a_run_whose_fault_was_lifted_is_not_kept_after_the_collectors_are_restored():
    """`stop` lifts it between the last block and its deadline.

    With --control, the collectors keep their disks.
    """
    cluster = with_a_backup_of_the_collectors(2)
    timing = sets(deadline_ms=8000, spread_ms=0)
    run = cluster.run("drill", "--segments=4", *timing, faults((1, "kill", "tower-2", 100)))
    run.on_air().at(5.5)
    need(call("stop", cluster.path).returncode == 0, "stop failed")
    run.wait()
    run.at(13)
    before = cluster.fetch("before").json
    need("lifted_fault" in before["reason_kinds"], before["reasons"])
    if not CONTROL:
        restore_the_collectors(cluster)
    after = cluster.fetch("after", "--wait=10").json
    conclude("lifted_fault" in after["reason_kinds"], after["headline"])


@fault_case("V421")
def test_a_crashed_host_is_not_gone_after_the_collectors_are_restored():
    """It runs under --once, aborts and stays away.

    With --control, the collectors keep their disks.
    """
    cluster = small_cluster(3, FORTY_PHONES, supervised=False).start().serving()
    cluster.stop(*COLLECTORS)
    cluster.back_up(*COLLECTORS)
    run = cluster.start().run("match", "--segments=12").on_air()
    run.at(1)
    os.kill(cluster.nodes["host-3"].pid, signal.SIGABRT)
    before = run.result()
    need(before["causes"]["failed"], summary(before))
    if not CONTROL:
        restore_the_collectors(cluster)
    after = cluster.fetch("after", "--wait=10").json
    conclude(not after["absences"].get("gone"), f"{summary(before)}\nthen {summary(after)}")


@fault_case("V422")
def test_a_restored_host_is_not_gone_from_what_it_played():
    """It is stopped for a backup, and returns after the towers have sent the last block. It and
    the collectors are restored after the run.

    With --control, only the host is.
    """
    cluster = with_a_backup_of_the_collectors(3)
    run = cluster.run("match", "--segments=12").on_air()
    run.at(1)
    cluster.stop("host-3")
    cluster.back_up("host-3")
    run.at(9.4)
    cluster.start()
    run.wait()
    cluster.await_reports()
    cluster.fetch("match")
    played = {row[:2] for row in rows("match") if not row.absent and row.layer}
    cluster.stop("host-3")
    cluster.restore("host-3")
    if not CONTROL:
        restore_the_collectors(cluster)
    cluster.start().serving()
    verdict = cluster.fetch("after", "--wait=5").verdict
    false = [row for row in rows("after") if row.absent and row[:2] in played]
    conclude(not false, f"{verdict}; absent although they decoded: {false[:4]}")


@fault_case("V480")
def test_a_lost_host_is_gone_although_towers_and_collectors_were_killed():
    """No disk is lost. Both towers die for 0.5 s, which the lead absorbs. Host 3 is killed for
    good. Collector 3 is down for 3 s, and returns just after the two others die for 5 s.
    The low promise only stands in for a longer run.

    With --control, the towers live.
    """
    towers = [] if CONTROL else [(1.55, "kill", f"tower-{n}", 0.5) for n in (1, 2)]
    collectors = [(5, "kill", "collector-3", 3)]
    collectors += [(7.5, "kill", f"collector-{n}", 5) for n in (1, 2)]
    cluster = small_cluster(3, FORTY_PHONES).start().serving()
    options = [faults(*towers, *collectors), *sets(promise=0.8, plan_for=0.9999)]
    run = cluster.run("match", "--segments=26", *options).on_air()
    run.at(5)
    cluster.kill("host-3")
    verdict = run.result()
    last = {row.absent or row.cause for row in rows("match") if row[:2] == (25, 2)}
    conclude(last == {"gone"}, summary(verdict))


@fault_case("V482")
def test_a_run_whose_fault_was_lifted_is_not_kept_after_a_late_backup_is_restored():
    """As V420, but the backup is made after the last block, and before `stop` lifts the fault.
    On a slow machine `stop` may come too late to lift it, and the case then passes.

    With --control, the collectors keep their disks.
    """
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    timing = sets(deadline_ms=8000, spread_ms=0)
    run = cluster.run("drill", "--segments=4", *timing, faults((1, "kill", "tower-2", 100)))
    run.on_air().at(4.5)
    cluster.stop(*COLLECTORS)
    cluster.back_up(*COLLECTORS)
    cluster.start()
    run.at(8)
    call("stop", cluster.path)
    run.wait()
    run.at(14)
    before = cluster.fetch("before").json
    cluster.stop(*COLLECTORS)
    if not CONTROL:
        cluster.restore(*COLLECTORS)
    cluster.start().serving().await_reports()
    after = cluster.fetch("after").json
    conclude(
        "lifted_fault" not in before["reason_kinds"] or after["verdict"] != "kept",
        f"{before['verdict']}, then {after['headline']}",
    )
