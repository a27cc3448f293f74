"""Sound decodes are confirmed as on time, whatever else is slow or gone."""

import contextlib
import signal
import subprocess
import sys
import threading
import time

import numpy as np

from cases.harness import lab
from cases.harness.case import (
    BUG,
    CONTROL,
    DATA,
    KESTREL,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    finish,
    need,
    wait_for,
)
from cases.harness.cluster import TOWERS, bare_cluster
from cases.harness.commands import harm, no_head_start, rows, sets, spoilt, summary
from cases.harness.lab import LabCluster, on
from cases.harness.processes import send
from cases.harness.runs import STAND, Run, silent_hosts
from cases.harness.schedule import rehearse
from cases.harness.shim import OwnClock
from cases.harness.slow_way import SlowUplink
from cases.marks import fault_case
from promises.faults import Kind
from promises.lab.conditions import Conditions
from promises.lab.network import HUB, Network
from promises.run_directory import RunDirectory


@contextlib.contextmanager
def unplugged(cluster, name):
    """The lab's own cuts spare the operator. This drops all that enters or leaves the machine."""
    node = cluster.lab.nodes[name].node
    rules = """add table ip cut
    add chain ip cut in { type filter hook input priority 0; }
    add rule ip cut in iifname != "lo" drop"""
    subprocess.run([*Network.inside(node), "nft", "-f", "-"], input=rules, text=True, check=True)
    with cluster.lab._network._filtering([f"ip saddr {node.address} drop"]):
        yield
    subprocess.run([*Network.inside(node), "nft", "delete table ip cut"], check=True)


def conclude_all_is_confirmed(out, verdict):
    """Under a deadline so short that the machine's stalls cost decodes. A host that saw the stall
    puts those in doubt itself, with the layers that they had. A doubt about its clock takes layers.
    """
    run = RunDirectory(out)
    settings = run.settings
    sealed = np.zeros((settings.segments, settings.phones), int)
    for segment, layers in enumerate(sealed):
        for batch in run.batches(segment):
            layers[settings.phones_of(batch.host)] = batch.layers
    if silent_hosts(verdict):
        finish(BUG, summary(verdict))
    need(np.median(sealed, axis=0).all(), f"few decodes were in time: {summary(verdict)}")
    doubted = (row for row in rows(out) if row.cause == "in_doubt")
    taken = sum(row.layer < sealed[row.segment, row.phone] for row in doubted)
    conclude(not taken, f"{taken} outcomes lost their layers to a doubt; {summary(verdict)}")


@fault_case("B120")
def test_run_waits_for_a_host_that_was_cut_off_at_the_end():
    """A host is cut off for the last seconds of a run, and is back while `run` waits for it.
    `run` must wait for the reading that confirms what it played from its lead, and not end
    `incomplete`.

    After a plain cut, chance decides which link opens first. Here the collectors' do, by about
    1 s. With --control, the cut ends before the run does.
    """

    def cut_from_operator(cluster, run, name, start, end):
        """The lab's own cuts spare it."""
        address = cluster.lab.nodes[name].node.address

        def strike():
            run.at(start)
            with cluster.lab._network._filtering([f"ip saddr {address} ip daddr {HUB} drop"]):
                run.at(end)

        threading.Thread(target=strike, daemon=True).start()

    cluster = LabCluster(2).start()
    run = cluster.air("run", "--segments=8")
    end = 5 if CONTROL else 10.5
    cut_from_operator(cluster, run, "host-1", 2, end + 1.5)
    cluster.strike(on("host-1", Kind.CUT, 2, end), run)
    cluster.strike(on("host-1", Kind.CUT, 2, end + 1.5, "tower", "host"), run)
    verdict = run.result()
    cluster.tell("run", verdict)
    conclude(
        not verdict["causes"].get("in_doubt"),
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("B121")
def test_a_host_back_in_the_next_run_confirms_the_last():
    """A host is cut off near the end of a run, and is back only once the next run has begun. It
    loses nothing and delivers every report, so a fetch of the first run must give `kept`, and count
    what it played from its lead.

    With --control, it is back before the next run begins.
    """
    cluster = LabCluster(2).start()
    first = cluster.air("first", "--segments=8", wait_s=8)
    first.at(3)
    with contextlib.ExitStack() as cut:
        cut.enter_context(unplugged(cluster, "host-1"))
        need(silent_hosts(first.result()) == ["host-1"], "the cut hid no report")
        if CONTROL:
            first.at(24)
            cut.close()
            time.sleep(4)
        second = cluster.run("second", "--segments=2", "--wait=30", "--min-hosts=1")
        log = cluster.home / "nodes/host-2/log"
        need(wait_for(lambda: log.read_text().count("the cluster's run") == 2, 30), "no second run")
        first.at(24)
    second.result()
    verdict = cluster.fetched("first")
    cluster.tell("first", verdict)
    # It had all of segment 3 a second before the cut, and played it a second after.
    unconfirmed = any(row.absent == "cut_off" for row in rows("first") if row.segment <= 3)
    conclude(
        verdict["verdict"] == "kept" and not silent_hosts(verdict) and not unconfirmed,
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("B122")
def test_a_stopped_receiver_costs_the_other_nothing():
    """The operator is gone, and the network takes 30 ms each way. One of two receivers of a
    host in the second tier is stopped for 4 s. The other's phones decode early, and must keep
    their layers.

    With --control, the operator stays.
    """
    lab.PERFECT = Conditions(delay_ms=30)
    cluster = lab.LabCluster(10).start()
    cluster._options = ["--receivers-per-host=2"]
    run = cluster.air("run", "--segments=14", "--min-hosts=10", wait_s=30)
    cluster.strike(lab.on("host-10/0", Kind.PAUSE, 7, 11), run)
    run.at(2)
    if not CONTROL:
        run.kill()
    run.at(18)
    verdict = cluster.fetched("fetched")
    conclude(
        not verdict["causes"].get("in_doubt"),
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("B222")
def test_a_slow_uplink_leaves_no_doubt_with_a_short_deadline():
    """As C35, with a deadline of 40 ms: from 1 s on, all that one host sends takes 70 ms
    longer. It gets every slot in time and decodes in time, so nothing may be `in_doubt`.

    With --long, the delay is 0.7 s. With --control, nothing is delayed.
    """
    DELAY_US = 700_000 if "--long" in sys.argv else 70_000

    cluster = LabCluster(2).start()
    host = cluster.lab.nodes["host-1"].node
    uplink = SlowUplink(host, DELAY_US)
    run = cluster.air("run", *no_head_start(deadline_ms=40, seconds=6), "--phones=40")
    run.at(1)
    if not CONTROL:
        uplink.begin()
    verdict = run.result()
    cluster.tell("run", verdict)
    conclude_all_is_confirmed(run.out, verdict)


@fault_case("B223")
def test_distant_towers_leave_no_doubt_without_the_operator():
    """Packets between towers and hosts take 60 ms, always, and phones have 50 ms to decode. The
    operator dies on air, which nothing is said to depend on. So nothing may be `in_doubt`.

    With --control, the operator lives.
    """
    verdict, _ = rehearse(
        [] if CONTROL else [(["operator"], "kill", 1, 9)],
        hosts=2,
        segments=160,
        settings=["spread_ms=0", "segment_ms=50", "deadline_ms=50", "plan_ahead=120"],
        network={"delay_ms": 60, "only_for_hosts": True},
        scenario=DATA / "one-group.toml",
        receivers=1,
        options=["--phones=40", "--set=group.*.burst_ms=0.75"],
        home=TMP / "trial",
    )
    conclude_all_is_confirmed(TMP / "trial/run", verdict)


@fault_case("B227")
def test_a_paused_members_answers_are_not_malformed():
    """The operator dies, and a member is then paused for 2 s. Its late answers are sound, so no
    tower may count them as malformed.

    With --control, the operator lives.
    """
    cluster = bare_cluster(1)
    options = ["--cluster", cluster.path, "--receivers-per-host", 1]
    run = Run("run", "segments = 20\nplan_ahead = 20\n" + STAND, *options).on_air()
    if not CONTROL:
        run.kill()
    run.at(4)
    cluster.signal(signal.SIGSTOP, "store-1")
    run.at(6)
    cluster.signal(signal.SIGCONT, "store-1")
    run.at(8)
    counts = [cluster.metric(tower, "feed_bad_messages_total") for tower in TOWERS]
    need(None not in counts, "a tower gave no metrics")
    conclude(not any(counts), f"malformed messages at the towers: {counts}")


@fault_case("C10")
def test_a_pause_during_a_reading_changes_no_acknowledged_outcome():
    """A host restarts, and is paused while the answer about the time is on its way.
    Acknowledged outcomes must stay.
    """
    PARENTS, RESTART_S, PAUSE_S = ("tower-1", "tower-2", "host-2"), 8, 5

    def await_line(log, text):
        """The second of its kind, which is the restarted host's."""
        limit = time.monotonic() + 5
        while log.read_text().count(text) < 2:
            if time.monotonic() > limit:
                finish(UNSURE, "host-1 did not come back")

    def rehearse(folder, answer_on_its_way):
        """Gives how many of the outcomes that the collectors had before the restart have
        changed.
        """
        cluster = bare_cluster(2, home=folder)
        run = cluster.run(
            "run",
            "--segments=80",
            "--phones=200",
            "--receivers-per-host=20",
            "--wait=15",
            *sets(segment_ms=200, spread_ms=750, budget=800, plan_ahead=50),
            scenario=KESTREL,
        )
        run.on_air()
        run.at(RESTART_S - 0.5)
        before = {row for row in rows(run.out) if row[1] % 2 == 0}
        run.at(RESTART_S)
        cluster.kill("host-1")
        cluster.start("host-1")
        log = cluster.log_file("host-1")
        if answer_on_its_way:
            # The parents' pause of 0.35 s only stands for a slow round trip.
            await_line(log, "is the cluster's run")
            send([cluster.nodes[name].pid for name in PARENTS], signal.SIGSTOP)
            time.sleep(0.35)
        else:
            await_line(log, "the run time is")
            time.sleep(0.35)
        cluster.signal(signal.SIGSTOP, "host-1")
        cluster.signal(signal.SIGCONT, *PARENTS)
        time.sleep(PAUSE_S)
        cluster.signal(signal.SIGCONT, "host-1")
        word = run.result()["verdict"]
        cluster.kill()
        changed = before - set(rows(run.out))
        for row in [row for row in rows(run.out) if row[:2] in {old[:2] for old in changed}][:1]:
            print("Before:", next(old for old in changed if old[:2] == row[:2]), "and now:", row)
        return len(changed), (
            f"{word}, {len(changed)} of {len(before)} acknowledged outcomes changed"
            + (f", in segments {sorted({row[0] for row in changed})}" if changed else "")
        )

    control, first = rehearse(TMP / "control", False)
    # Whether the host reads that answer before a newer one is a matter of chance.
    for attempt in range(3):
        struck, second = rehearse(TMP / f"struck-{attempt}", True)
        if struck:
            break
    finish(
        UNSURE if control else BUG if struck else RIGHT,
        f"paused after the answer: {first}. Paused before it, try {attempt + 1}: {second}",
    )


@fault_case("C31")
def test_acknowledged_batches_keep_their_layers_after_a_loss_of_power():
    """Both towers pause for about 1.3 s, which is said to change no outcome. Just before they wake,
    a host loses power. The batches that the collectors had acknowledged must not be `in_doubt`.

    With --control, the batches are confirmed before the towers pause.
    """

    cluster = LabCluster(2).start()
    # Segment 5 is decoded just after 3 s, and sealed at 3.75 s.
    options = *no_head_start(deadline_ms=500, seconds=8), "--set=budget=130"
    run = cluster.air("run", *options)
    run.at(4 if CONTROL else 2.45)
    cluster.lose_power_unconfirmed(5)
    verdict = run.result()
    cluster.tell("run", verdict)
    confirmed = any(row.layer for row in rows("run") if row.segment == 5 and row.phone % 2 == 0)
    need(CONTROL or not confirmed, "the batch was confirmed in spite of the pause")
    doubted = {row.segment for row in rows("run") if row.cause == "in_doubt" and row.segment <= 5}
    conclude(not doubted, f"{verdict['verdict']}; in doubt {doubted}; {verdict['reasons'][-1:]}")


@fault_case("C33")
def test_a_restart_across_the_end_leaves_no_doubt():
    """A host is cut off across the end of a run, is restarted meanwhile, and is back only once
    the next run has begun. Its machine never rebooted, so a fetch of the first run must leave
    nothing in doubt.

    With --control, it is not restarted. With --towers, the towers are restarted in its place.
    """
    cluster = LabCluster(2).start()
    first = cluster.air("run", "--segments=5", wait_s=8)
    address = cluster.lab.nodes["host-1"].node.address
    first.at(1.5)
    # The lab's own cuts spare the operator.
    with cluster.lab._network._filtering(
        [f"ip {end} {address} drop" for end in ("saddr", "daddr")]
    ):
        need(silent_hosts(first.result()) == ["host-1"], "the cut hid no report")
        if not CONTROL and "--towers" not in sys.argv:
            with cluster.killed("host-1"):
                pass
        second = cluster.run("second", "--segments=2", "--wait=30", "--min-hosts=1")
        log = cluster.home / "nodes/host-2/log"
        need(wait_for(lambda: log.read_text().count("the cluster's run") == 2, 30), "no second run")
        for tower in TOWERS if "--towers" in sys.argv else ():
            with cluster.killed(tower):
                pass
    second.result()
    verdict = cluster.fetched("run")
    cluster.tell("run", verdict)
    conclude(
        not verdict["causes"].get("in_doubt") and not silent_hosts(verdict),
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("C34")
def test_a_slow_link_to_the_operator_leaves_no_doubt():
    """From 1 s into a run, all that goes to the operator takes 0.7 s longer, as when its link
    fills. No node is struck. A run on air does not need the operator, so nothing may be
    `in_doubt`.

    With --control, nothing is delayed.
    """

    cluster = LabCluster(2).start()
    nodes = cluster.lab.cluster.with_role("tower") + cluster.lab.cluster.with_role("host")
    uplinks = [SlowUplink(node, 700_000) for node in nodes]
    run = cluster.air("run", "--segments=6")
    run.at(1)
    for uplink in [] if CONTROL else uplinks:
        uplink.begin(to=f"{HUB}/32")
    verdict = run.result()
    cluster.tell("run", verdict)
    conclude(
        not verdict["causes"].get("in_doubt"),
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("C35")
def test_a_slow_uplink_leaves_no_doubt():
    """From 1 s into a run, all that one host sends takes 0.7 s longer, as when its uplink
    fills. It gets every slot in time and decodes in time. Delay is said to change no outcome.

    With --control, nothing is delayed.
    """

    cluster = LabCluster(2).start()
    host = cluster.lab.nodes["host-1"].node
    uplink = SlowUplink(host, 700_000)
    run = cluster.air("run", "--segments=6")
    run.at(1)
    if not CONTROL:
        uplink.begin()
    verdict = run.result()
    cluster.tell("run", verdict)
    conclude(
        not verdict["causes"].get("in_doubt"),
        f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
    )


@fault_case("H10")
def test_one_slewed_clock_affects_no_other_host():
    """host-1's clock is slewed by a twelfth for 30 s, as a time daemon may. No other host may
    notice.
    """
    scenario = "segments = 42\nspread_ms = 0\n" + STAND.replace("budget = 300", "budget = 125")
    clock = OwnClock()
    cluster = bare_cluster(4, prefix=lambda name: clock.prefix if name == "host-1" else ())
    run = cluster.run(
        "run",
        "--receivers-per-host",
        1,
        "--wait",
        10,
        scenario=scenario.replace("target_layer = 2", "target_layer = 3"),
    )
    run.on_air()
    for step in range(3000):
        run.at(1 + step / 100)
        clock.put_forward(0.01 / 12)
    verdict, others = run.result(), run.counts(lambda phone: phone % 4 != 0)
    changed = spoilt(others) + sum(n for (_, kind), n in others.items() if kind == "paused")
    finish(
        BUG if changed > 50 else RIGHT,
        (
            f"{verdict['verdict']}: {changed} outcomes changed on the three other hosts, "
            f"{spoilt(others, [41])} of 300 in the last segment, 10 s after the slew"
        ),
    )


@fault_case("O60")
def test_a_back_end_of_two_machines_may_lose_one():
    """Two machines carry the back end. The operator is gone, and the machine with one tower and
    one member dies. The other tower airs every slot and the store goes on, so no phone may
    change.

    With --control, the surviving tower's machine has one member and not two.
    """
    LODGERS = {"store-1": "tower-1", "store-3": "tower-2"} | (
        {} if CONTROL else {"store-2": "tower-1"}
    )
    FAULTS = on(("tower-2", "store-3"), Kind.KILL, 3, 999)

    cluster = LabCluster(2, FAULTS, LODGERS).start()
    run = cluster.air("run", "--segments=10")
    cluster.strike(FAULTS, run)
    run.at(1)
    run.kill()
    run.at(13)
    verdict = cluster.fetched("fetched")
    need("verdict" in verdict, f"no verdict: {verdict}")
    conclude(
        verdict["verdict"] == "kept" and not harm(verdict), f"{verdict['verdict']}: {harm(verdict)}"
    )
