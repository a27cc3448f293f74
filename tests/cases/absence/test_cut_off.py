"""A host that was cut off is absent, where witnesses prove it."""

import collections
import sys

from cases.harness.case import (
    BUG,
    CONTROL,
    CROWD,
    KESTREL,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    need,
)
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import (
    SPOILT,
    fault,
    faults,
    harm,
    rows,
    spoilt,
    spoilt_by_segment,
    summary,
)
from cases.harness.lab import LabCluster, on
from cases.harness.runs import Run, largest_accepted
from cases.harness.schedule import each, rehearse
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("B62")
def test_the_loss_of_one_of_two_machines_leaves_no_doubt():
    """A cluster on two machines, with a tower on each, loses the smaller machine for 4 s. That
    is one fault, so nothing may be in doubt.

    With --control, collector-2 has a machine of its own.
    """
    SMALLER = ("tower-2", "collector-3", "store-3", "host-2")

    def place(name):
        if CONTROL and name == "collector-2":
            return "127.106.0.3"
        return "127.106.0.2" if name in SMALLER else "127.106.0.1"

    enter_namespaces()
    cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=place).start().serving()
    run = cluster.run("run", "--segments=12").on_air()
    run.at(4)
    cluster.kill(*SMALLER)
    run.at(8)
    cluster.start(*SMALLER)
    verdict = run.result()
    print(*verdict["reasons"][-1:])
    conclude(
        verdict["verdict"] == "kept" and not verdict["causes"].get("in_doubt"), summary(verdict)
    )


@fault_case("C12")
def test_a_cut_stands_while_the_towers_are_briefly_dead():
    """A host is cut off, and meanwhile both towers are dead for 0.9 s, which the lead absorbs.
    The host must stay `cut_off`.
    """
    STAND = """
packet_bytes = 200
budget = 50
spread_ms = 0
[video]
layer_packets = [12, 24]
[[group]]
name = "stand"
phones = 280
target_layer = 2
loss = 0.05
"""

    CUT = (3, "cut", "host-1", 7)

    def rehearse(name, action):
        towers = [(6.3, action, tower, 0.9) for tower in ("tower-1", "tower-2")]
        return Run(
            name,
            TMP / "small.toml",
            "--segments=12",
            "--hosts=2",
            "--receivers-per-host=1",
            "--force",
            faults(CUT, *towers),
        )

    def misses(run, host):
        return collections.Counter(
            (segment, cause)
            for segment, phone, _, cause, absent in rows(run.out)
            if phone % 2 + 1 == host and not absent and cause in ("feed", "off_air", "in_doubt")
        )

    (TMP / "small.toml").write_text(STAND)
    control, struck = rehearse("control", "pause"), rehearse("struck", "kill")
    words = [run.result()["verdict"] for run in (control, struck)]
    figure = (
        f"towers paused: {words[0]}, host-1 present and without slots {dict(misses(control, 1))}."
        f" Towers killed: {words[1]}, host-1 {dict(misses(struck, 1))}, host-2"
        f" {dict(misses(struck, 2))}"
    )
    # If the other host lacked slots too, the towers were away for longer than the lead.
    unsure = misses(control, 1) or misses(control, 2) or misses(struck, 2)
    finish(UNSURE if unsure else BUG if misses(struck, 1) else RIGHT, figure)


@fault_case("C3")
def test_a_host_cut_off_with_a_tower_is_absent_or_right():
    """A machine with a host and a tower is cut off. The host's phones must be absent or right."""

    def trial(lodgers):
        verdict, found = rehearse([(["host-1", "tower-1"], "cut", 2, 14)], 3, 18, lodgers=lodgers)
        blamed = collections.Counter(
            phone % 3 + 1 for _, phone, _, cause, absent in found if not absent and cause in SPOILT
        )
        if blamed[2] or blamed[3]:
            finish(UNSURE, f"hosts that were not cut off missed too: {dict(blamed)}")
        return (
            blamed[1],
            (
                f"{verdict['verdict']}, {blamed[1]} present misses on host-1, absent"
                f" {verdict['absences']}"
            ),
        )

    (control, apart), (struck, together) = trial({}), trial({"host-1": "tower-1"})
    finish(
        UNSURE if control else BUG if struck else RIGHT,
        f"on two machines: {apart}. On one: {together}",
    )


@fault_case("C30")
def test_a_cut_before_a_reboot_leaves_no_doubt():
    """A host is cut off for 4 s, and its machine is then rebooted. It comes back on its own
    disk. The phones that played from its lead must have their layers or be absent, and never be
    `in_doubt`.

    With --control, only its process is restarted.
    """

    cluster = LabCluster(2).start()
    run = cluster.air("run", "--segments=10")
    host = cluster.lab.nodes["host-1"]
    if not CONTROL:
        cluster.reboot_next("host-1")
    cluster.strike(on("host-1", Kind.KILL, 6, 7), run)
    run.at(2)
    # The lab's own cuts spare the operator.
    rules = [f"ip {end} {host.node.address} drop" for end in ("saddr", "daddr")]
    with cluster.lab._network._filtering(rules):
        run.at(6.5)
    verdict = run.result()
    cluster.tell("run", verdict)
    doubted = {row.segment for row in rows("run") if row.cause == "in_doubt" and row.segment <= 3}
    conclude(not doubted, f"{verdict['verdict']}; in doubt {doubted}; {verdict['reasons'][-1:]}")


@fault_case("C9")
def test_a_cut_at_the_end_stands_while_the_towers_pause():
    """A pause of both towers of under 1.2 s must change no outcome, also for a host that is cut
    off at the run's end.
    """
    cut = [(3, "cut", "host-1", 8)]
    pause = [(5.9, "pause", f"tower-{n}", 1.15) for n in (1, 2)]
    trials = {
        "no pause": (8, cut),
        "in mid-run": (12, cut + pause),
        "in the last segment": (8, cut + pause),
    }
    runs = [
        Run(
            f"run-{n}",
            CROWD,
            f"--segments={segments}",
            "--hosts=2",
            "--set=spread_ms=0",
            faults(*struck),
        )
        for n, (segments, struck) in enumerate(trials.values())
    ]
    words = [run.result()["verdict"] for run in runs]
    counts = [spoilt_by_segment(run.out).total() for run in runs]
    finish(
        UNSURE if any(counts[:2]) else BUG if counts[2] else RIGHT,
        "; ".join(
            f"{name}: {word}, {count} present misses"
            for name, word, count in zip(trials, words, counts)
        ),
    )


@fault_case("H2", cores=6, alone=True)
def test_long_cuts_leave_phones_absent_or_right():
    """Long cuts of host-1 must leave its phones absent or right. host-2 is the control."""
    options = ["--set=budget=1040", "--set=spread_ms=750", "--segments", 44]
    options += ["--hosts", 2, "--receivers-per-host", 1]
    cuts = "".join(fault(1.5 + 5 * turn, "cut", "host-1", 4.04 + 0.02 * turn) for turn in range(8))
    phones = largest_accepted(KESTREL.read_text(), *options)
    run = Run("run", KESTREL.read_text() + cuts, *options, "--phones", phones, "--force")
    verdict = run.result()
    struck, spared = (spoilt(run.counts(lambda phone: phone % 2 == host)) for host in (0, 1))
    figure = (
        f"{verdict['verdict']}: {struck} present outcomes spoilt on the host that was cut, "
        f"and {spared} on the other, of {phones // 2} phones each"
    )
    if struck > 3 * spared + phones // 50:
        finish(BUG, figure)
    finish(RIGHT if spared < phones // 20 else UNSURE, figure)


@fault_case("J100")
def test_overload_after_a_short_cut_counts():
    """A host is cut off for less time than the lead absorbs, and is short of CPU as the cut
    heals. Whatever that costs it must count against the promise.
    """
    FAULTS = [
        fault
        for start in (0.6, 3.4, 6.2, 9.0, 11.8)
        for fault in on("host-1", Kind.CUT, start, start + 1.18)
        + on("host-1", Kind.STARVE, start + 1.12, start + 2.25)
    ]

    cluster = LabCluster(2).start()
    verdict = cluster.rehearse("run", FAULTS, "--segments=15", "--set=spread_ms=0")
    cluster.tell("run", verdict)
    need(not verdict["unreported"], "outcomes are unreported")
    conclude("cut_off" not in verdict["absences"], f"absent: {verdict['absences']}")


@fault_case("J206")
def test_a_cut_with_no_running_witness_is_no_sure_miss():
    """Two hosts are cut off together, while the only other one is paused. Nothing tells that
    from a failure of the back end's link, so the two have no sure miss.

    With --control, the third host runs, and the two are `cut_off`.
    """
    RACK = on(("host-1", "host-2"), Kind.CUT, 2.3, 7.3, "tower", "store", "collector", "host-3")
    PAUSE = [] if CONTROL else on("host-3", Kind.PAUSE, 1.8, 8.8)

    cluster = LabCluster(3).start()
    verdict = cluster.rehearse("run", RACK + PAUSE, "--segments=10", "--set=spread_ms=0")
    cluster.tell("run", verdict)
    conclude(
        verdict["verdict"] != "broken",
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("P7")
def test_paused_collectors_do_not_undo_a_cut():
    """One host is cut off from everybody. A pause of the collectors must not make its phones
    count as misses.
    """
    cut = (["host-2"], "cut", 3, 9)
    control, _ = rehearse([cut], 3, 16)
    print("The cut alone:", control["verdict"], control["absences"])
    if control["verdict"] != "kept":
        sys.exit(UNSURE)
    report, found = rehearse([cut, (each("collector", 1, 3), "pause", 3.5, 7)], 3, 16)
    print("With the collectors paused:", report["verdict"], report["absences"])
    print(
        sum(row.cause == "feed" and not row.absent for row in found),
        "outcomes of the cut host count as `feed`",
    )
    sys.exit(report["verdict"] == "broken")


@fault_case("P4")
def test_a_restarted_host_cut_off_before_it_knows_the_time_is_absent():
    """A host restarts, hears a collector, and is cut off from everybody before it has learnt
    the time.
    """
    host = ["host-2"]
    restart, cut = (host, "kill", 3.0, 3.1), (host, "cut", 3.7, 11)
    # It only holds the host in that state for long enough. The lead covers a cut this short.
    slow_feed = (host, "cut", 3.0, 3.8, "tower", "host")
    report, found = rehearse([restart, slow_feed, cut], 3, 18)
    print("The verdict:", report["verdict"], report["absences"])
    blamed = sum(
        not row.absent and row.cause in ("feed", "missed", "in_doubt")
        for row in found
        if row.phone % 3 == 1
    )
    print(f"{blamed} outcomes of the host that was cut off count as present misses")
    sys.exit(blamed > 240)


@fault_case("M400")
def test_a_zone_cut_off_with_its_tower_and_collector_is_absent():
    """A zone that is cut off with its own tower, member and collector has absent phones, and no
    misses.

    The tower feeds the zone until its plans run out. With --two-collectors, the zone has two of
    them.
    """
    HOSTS = 4
    COLLECTORS = ("collector-1", "collector-2")[: 1 + ("--two-collectors" in sys.argv)]
    ZONE = ("tower-1", "store-1", *COLLECTORS, "host-1", "host-2")

    cluster = LabCluster(HOSTS).start()
    outside = [name for name in cluster.lab.nodes if name not in ZONE]
    verdict = cluster.rehearse("run", on(ZONE, Kind.CUT, 1.3, 15.3, *outside), "--segments=19")
    cluster.tell("run", verdict)
    absent = {(row.phone % HOSTS, row.absent) for row in rows("run") if row.absent}
    conclude(
        verdict["verdict"] == "kept"
        and not harm(verdict)
        and absent == {(0, "cut_off"), (1, "cut_off")},
        summary(verdict),
    )


@fault_case("V340")
def test_a_zone_whose_collector_rejoins_first_has_no_sure_miss():
    """A host is cut off along with a collector, whose links heal 5 s before the host's.

    With --control, they heal together.
    """
    cluster = LabCluster(2).start()
    outside = [name for name in cluster.lab.nodes if name not in ("host-1", "collector-1")]
    cuts = on("host-1", Kind.CUT, 0.3, 10.3, *outside)
    cuts += on("collector-1", Kind.CUT, 0.3, 10.3 if CONTROL else 5.3, *outside)
    verdict = cluster.rehearse("run", cuts, "--segments=11", "--set=spread_ms=0")
    cluster.tell("run", verdict)
    conclude(not verdict["causes"].get("feed"), summary(verdict))
