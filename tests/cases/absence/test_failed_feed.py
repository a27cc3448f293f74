"""No fault of a host excuses what a failed feed lost."""

import subprocess
import sys

from cases.harness.case import BUG, CONTROL, RIGHT, TMP, UNSURE, Unsure, conclude, need
from cases.harness.cluster import COLLECTORS
from cases.harness.commands import rows
from cases.harness.lab import LabCluster, on
from cases.harness.schedule import each, rehearse
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("A1")
def test_a_restart_on_a_bad_disk_excuses_nothing():
    """A failed feed breaks the promise. A restart of 0.1 s on a full or hanging disk must not
    mend it.
    """
    HOSTS = ("host-1", "host-4")
    FAULTS = on(HOSTS, Kind.CUT, 2.3, 12.3, "tower", "host") + on(HOSTS, Kind.KILL, 2.5, 2.6)
    DISKS = {"full": on(HOSTS, Kind.FULL, 2.4, 12.3), "hanging": on(HOSTS, Kind.STALL, 2.4, 12.3)}

    def trial():
        cluster = LabCluster(4, DISKS["full"] + DISKS["hanging"]).start()
        words = {}
        for name, disks in {"sound": [], **DISKS}.items():
            verdict = cluster.rehearse(name, FAULTS + disks, "--segments=16")
            cluster.tell(name, verdict)
            words[name] = verdict["verdict"]
        if words["sound"] != "broken":
            raise Unsure("the feed's failure did not break the promise on sound disks")
        return BUG if "kept" in words.values() else RIGHT

    sys.exit(trial())


@fault_case("B60")
def test_stuttering_collectors_prove_no_cut():
    """A host's feed fails, while the collectors stand still for 0.9 s of every second. The host
    hears them each time they run, so it is not cut off, and the run must not be `kept`.

    With --control, the collectors are left alone.
    """
    COLLECTORS = ("collector-1", "collector-2", "collector-3")
    FEED_FAILS = on("host-1", Kind.CUT, 4.3, 12, "tower", "host")
    STUTTER = [
        fault for at in range(12) for fault in on(COLLECTORS, Kind.PAUSE, at + 0.8, at + 1.7)
    ]

    cluster = LabCluster(3).start()
    verdict = cluster.rehearse("run", FEED_FAILS + ([] if CONTROL else STUTTER), "--segments=9")
    cluster.tell("run", verdict)
    conclude(
        verdict["verdict"] != "kept" and not verdict["absences"].get("cut_off"),
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("B61")
def test_a_restart_excuses_no_more_with_a_long_spread():
    """With a long spread, a restart of 0.1 s excuses seven segments that a failed feed lost,
    where the manual allows four, and `broken` becomes `kept`.

    With --control, the host is not restarted.
    """
    FEED_FAILS = on("host-1", Kind.CUT, 3.1, 18.5, "tower", "host")
    RESTART = [] if CONTROL else on("host-1", Kind.KILL, 10.6, 10.7)
    OPTIONS = ["--segments=12", "--set=deadline_ms=8000", "--set=spread_ms=6000"]

    cluster = LabCluster(2).start()
    verdict = cluster.rehearse("run", FEED_FAILS + RESTART, *OPTIONS)
    cluster.tell("run", verdict)
    down = {row.segment for row in rows("run") if row.absent == "down"}
    conclude(
        verdict["verdict"] != "kept" and len(down) <= 4,
        f"{verdict['verdict']}; segments that count as down: {len(down)}",
    )


@fault_case("J102")
def test_a_pause_does_not_excuse_a_trickling_feed():
    """A host's link carries only part of its feed, and the host is paused for 1.6 s. The pause
    may excuse the segment on whose way it wholly lay, and not those beside it.
    """
    STREAM = "--set=spread_ms=0", "--set=packet_bytes=1000", "--set=video.layer_packets=[50,50,100]"

    cluster = LabCluster(2).start()
    link = "dev", cluster.lab.nodes["host-1"].node.address, "root"
    run = cluster.air("run", "--segments=9", *STREAM)
    subprocess.run(
        [
            "tc",
            "qdisc",
            "add",
            *link,
            "tbf",
            "rate",
            "1800kbit",
            "burst",
            "10k",
            "latency",
            "400ms",
        ],
        check=True,
    )
    for thread in cluster.strike(on("host-1", Kind.PAUSE, 5.1, 6.7), run):
        thread.join()
    run.at(9.5)
    subprocess.run(["tc", "qdisc", "del", *link], check=True)
    verdict = run.result()
    cluster.tell("run", verdict)
    own = [row for row in rows(TMP / "run") if row.phone % 2 == 0]
    # A host that is short of CPU calls the slots that it lacked `missed`.
    need(
        any(row.cause in ("feed", "missed") and row.segment < 5 for row in own), "the link kept up"
    )
    absent = sorted({row.segment for row in own if row.absent})
    conclude(set(absent) <= {6}, f"absent from segments {absent}")


@fault_case("J205")
def test_a_dry_feed_and_a_pause_leave_doubt():
    """A host's feed is dry for 1.1 s, and the host is then paused for 1.2 s. The lead absorbs
    either alone. Nobody can tell whether the feed would have come back, so what is lost is no
    sure miss.
    """
    FAULTS = on("host-1", Kind.CUT, 2.85, 4.05, "tower", "host") + on(
        "host-1", Kind.PAUSE, 3.95, 5.15
    )

    cluster = LabCluster(2).start()
    verdict = cluster.rehearse(
        "run", FAULTS, "--segments=8", "--set=spread_ms=0", "--set=budget=100"
    )
    cluster.tell("run", verdict)
    conclude(
        not verdict["causes"].get("feed"),
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("J35")
def test_a_brief_kill_hides_no_miss():
    """A host's feed fails and costs it two segments. It is then killed for 0.1 s, before it has
    sealed them. That must not turn `broken` into `kept`.

    With --control, it is not killed.
    """
    FEED_FAILS = on("host-1", Kind.CUT, 5.1, 9.2, "tower", "host")
    RESTART = [] if CONTROL else on("host-1", Kind.KILL, 8.9, 9)

    cluster = LabCluster(2).start()
    verdict = cluster.rehearse("run", FEED_FAILS + RESTART, "--segments=14", "--set=spread_ms=0")
    cluster.tell("run", verdict)
    conclude(
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("P1")
def test_a_second_restart_excuses_nothing():
    """Two hosts restart during a failure of their feed, which breaks the promise. A second
    restart must not mend it.
    """
    two = each("host", 1, 2)
    faults = [(two, "cut", 2, 12, "tower", "host"), (two, "kill", 2.5, 2.6)]
    control, _ = rehearse(faults, 4, 18)
    print("With one restart:", control["verdict"], control["causes"])
    if control["verdict"] == "kept":
        sys.exit(UNSURE)
    report, found = rehearse([*faults, (two, "kill", 11.7, 11.8)], 4, 18)
    print("With two:", report["verdict"], report["causes"])
    excused = sum(row.absent == "down" and 5 <= row.segment <= 8 for row in found)
    print(f"{excused} outcomes are down in segments 5 to 8, through which their hosts ran")
    sys.exit(report["verdict"] == "kept" or excused > 0)


@fault_case("P2")
def test_a_restart_beside_dead_collectors_excuses_nothing():
    """A failed feed and dead collectors break the promise. A restart of 0.1 s must not mend it."""
    two = each("host", 1, 2)
    faults = [(two, "cut", 2, 12, "tower", "host"), (each("collector", 1, 3), "kill", 1, 13)]
    control, _ = rehearse(faults, 4, 18)
    print("Without the restart:", control["verdict"], control["causes"])
    report, found = rehearse([*faults, (two, "kill", 2.5, 2.6)], 4, 18)
    print("With it:", report["verdict"], report["causes"])
    excused = sum(row.absent == "down" and 5 <= row.segment <= 10 for row in found)
    print(f"{excused} outcomes are down in segments 5 to 10, through which their hosts ran")
    sys.exit(excused > 0 or (report["verdict"] == "kept" and control["verdict"] != "kept"))


@fault_case("P3")
def test_a_later_crash_excuses_nothing():
    """A failed feed breaks the promise. A later crash of 0.1 s on the starved hosts must not
    mend it.
    """
    two = each("host", 1, 2)
    feed_fails = (two, "cut", 2, 8, "tower", "host")
    settings = ["deadline_ms=6000", "spread_ms=0"]
    control, _ = rehearse([feed_fails], 4, 20, settings)
    print("Without the crash:", control["verdict"], control["causes"])
    if control["verdict"] != "broken":
        sys.exit(UNSURE)
    report, found = rehearse([feed_fails, (two, "kill", 9.9, 10)], 4, 20, settings)
    # The blocks of segments 0 to 7 ended by 8 s, and their turns by 9 s.
    excused = sum(row.absent == "down" and row.segment <= 7 for row in found)
    print("With the crash:", report["verdict"], report["causes"])
    print(f"{excused} outcomes are down in segments that ended before the crash")
    sys.exit(report["verdict"] == "kept")


@fault_case("R1")
def test_a_hanging_disk_and_a_loss_of_power_excuse_nothing():
    """A failed feed is `kept` once the hosts' disks hang and their power fails for 0.6 s."""
    HOSTS = ("host-1", "host-4")
    FEED_FAILS = on(HOSTS, Kind.CUT, 3.3, 12.3, "tower", "host") + on(
        COLLECTORS, Kind.KILL, 0.5, 13
    )
    MORE = on(HOSTS, Kind.STALL, 2.3, 11.7) + on(HOSTS, Kind.POWER, 11.6, 12.2)

    def trial():
        cluster = LabCluster(4, MORE).start()
        control = cluster.rehearse("feed-fails", FEED_FAILS, "--segments=16")
        cluster.tell("feed-fails", control)
        verdict = cluster.rehearse("and-disks-and-power", FEED_FAILS + MORE, "--segments=16")
        cluster.tell("and-disks-and-power", verdict)
        print(
            f"without the disks and the power: {control['verdict']}; with them:"
            f" {verdict['verdict']}"
        )
        if control["verdict"] == "kept":
            raise Unsure("the feed's failure alone did not break the promise")
        return BUG if verdict["verdict"] == "kept" else RIGHT

    sys.exit(trial())


@fault_case("R2")
def test_two_restarts_do_not_make_it_down():
    """Two restarts of 0.1 s turn a failed feed of any length into `down`. No disk or collector
    fails.
    """
    HOSTS = ("host-1", "host-4")
    FEED_FAILS = on(HOSTS, Kind.CUT, 2.3, 14.3, "tower", "host")
    RESTARTS = on(HOSTS, Kind.KILL, 2.5, 2.6) + on(HOSTS, Kind.KILL, 14.1, 14.2)

    def trial():
        cluster = LabCluster(4).start()
        control = cluster.rehearse("feed-fails", FEED_FAILS, "--segments=18")
        cluster.tell("feed-fails", control)
        verdict = cluster.rehearse("and-two-restarts", FEED_FAILS + RESTARTS, "--segments=18")
        cluster.tell("and-two-restarts", verdict)
        print(f"without the restarts: {control['verdict']}; with them: {verdict['verdict']}")
        if control["verdict"] == "kept":
            raise Unsure("the feed's failure alone did not break the promise")
        return BUG if verdict["verdict"] == "kept" else RIGHT

    sys.exit(trial())


@fault_case("R3")
def test_a_restarted_host_that_hears_nobody_is_not_down():
    """One restart of 0.1 s makes a running host `down` for as long as it then hears nobody."""
    HOSTS = ("host-1", "host-4")
    FEED_FAILS = on(HOSTS, Kind.CUT, 2.3, 12.3, "tower", "host") + on(
        COLLECTORS, Kind.KILL, 0.5, 13
    )
    RESTART = on(HOSTS, Kind.KILL, 2.5, 2.6)

    def trial():
        cluster = LabCluster(4).start()
        control = cluster.rehearse("feed-fails", FEED_FAILS, "--segments=16")
        cluster.tell("feed-fails", control)
        verdict = cluster.rehearse("and-one-restart", FEED_FAILS + RESTART, "--segments=16")
        cluster.tell("and-one-restart", verdict)
        print(f"without the restart: {control['verdict']}; with it: {verdict['verdict']}")
        if control["verdict"] == "kept":
            raise Unsure("the feed's failure alone did not break the promise")
        return BUG if verdict["verdict"] == "kept" else RIGHT

    sys.exit(trial())


@fault_case("R4")
def test_a_restart_after_the_feed_is_back_excuses_nothing():
    """A restart of 0.1 s, after the feed is back, excuses the earlier segments that the feed
    lost.
    """
    HOSTS = ("host-1", "host-4")
    FEED_FAILS = on(HOSTS, Kind.CUT, 2.3, 7.0, "tower", "host")
    RESTART = on(HOSTS, Kind.KILL, 8.9, 9.0)
    OPTIONS = ["--segments=14", "--set=deadline_ms=4000", "--set=spread_ms=0"]

    def trial():
        cluster = LabCluster(4).start()
        control = cluster.rehearse("feed-fails", FEED_FAILS, *OPTIONS)
        cluster.tell("feed-fails", control)
        verdict = cluster.rehearse("and-a-later-restart", FEED_FAILS + RESTART, *OPTIONS)
        cluster.tell("and-a-later-restart", verdict)
        print(f"without the restart: {control['verdict']}; with it: {verdict['verdict']}")
        if control["verdict"] == "kept":
            raise Unsure("the feed's failure alone did not break the promise")
        return BUG if verdict["verdict"] == "kept" else RIGHT

    sys.exit(trial())
