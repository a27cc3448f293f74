"""What the lead absorbs changes no outcome."""

import collections

from cases.harness.case import BUG, CONTROL, CROWD, KESTREL, RIGHT, TMP, UNSURE, conclude, finish
from cases.harness.commands import fault, faults, harm, rows, sets, spoilt_by_segment, summary
from cases.harness.lab import LabCluster, on
from cases.harness.runs import STAND, Run
from cases.harness.slow_way import SlowWay
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("C1")
def test_towers_may_fail_in_turn():
    """One tower restarts, and a second later the other dies. One is always up, so no outcome
    may change.
    """
    late = sets(deadline_ms=20000, spread_ms=15000, budget=712)
    options = ["--segments=28", "--phones=400", *late]
    restart, death = (18, "restart", "tower-1"), (19, "kill", "tower-2", 8)
    # In the control the restart is long over.
    runs = [
        Run("control", KESTREL, *options, faults((5, "restart", "tower-1"), death)),
        Run("struck", KESTREL, *options, faults(restart, death)),
    ]
    verdicts = [run.result()["verdict"] for run in runs]
    control, struck = (spoilt_by_segment(run.out) for run in runs)
    finish(
        UNSURE if control else BUG if struck else RIGHT,
        (
            f"14 s apart: {verdicts[0]}, {control.total()} outcomes off air. "
            f"1 s apart: {verdicts[1]}, {struck.total()} off air, in segments {sorted(struck)}"
        ),
    )


@fault_case("C11", cores=6)
def test_the_first_tier_may_restart_while_its_children_pause():
    """The first tier restarts while its children pause for a moment. Neither fault alone costs
    the children anything.
    """
    HOSTS, TIMES = 16, (1.1, 7.1, 13.1, 19.1)
    restarts = [
        (round(at + 0.05, 2), "kill", f"host-{n}", 0.7) for at in TIMES for n in range(1, 9)
    ]
    pauses = [(at, "pause", f"host-{n}", 1.1) for at in TIMES for n in range(9, HOSTS + 1)]
    trials = {"restarts alone": restarts, "pauses alone": pauses, "both": restarts + pauses}
    # A shorter deadline would give the feed a head start.
    long = sets(segment_ms=6000, deadline_ms=6000, budget=170, plan_ahead=2)
    options = ["--segments=4", f"--hosts={HOSTS}", *long]
    runs = [
        Run(f"run-{n}", CROWD, *options, faults(*struck))
        for n, struck in enumerate(trials.values())
    ]
    words = [run.result()["verdict"] for run in runs]
    counts = [spoilt_by_segment(run.out).total() for run in runs]
    finish(
        UNSURE if any(counts[:2]) else BUG if counts[2] else RIGHT,
        "; ".join(
            f"{name}: {word}, {count} present outcomes spoilt"
            for name, word, count in zip(trials, words, counts)
        ),
    )


@fault_case("C13")
def test_paused_relays_cost_other_hosts_nothing():
    """The first tier stalls and returns. Then hosts 1 to 16 are paused. Hosts 17 to 28, which
    nothing struck, must lose nothing.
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

    HOSTS = 28

    def pauses(at_s, last_host, for_s):
        return [(at_s, "pause", f"host-{number}", for_s) for number in range(1, last_host + 1)]

    def rehearse(name, *struck):
        """Gives the verdict, and the outcomes of the hosts that no fault struck and that lacked
        slots.
        """
        run = Run(
            name,
            TMP / "small.toml",
            "--segments=11",
            f"--hosts={HOSTS}",
            "--receivers-per-host=1",
            "--force",
            faults(*struck),
        )
        word = run.result()["verdict"]
        return word, collections.Counter(
            (segment, cause)
            for segment, phone, _, cause, _ in rows(run.out)
            if phone % HOSTS >= 16 and cause in ("feed", "off_air", "in_doubt")
        )

    (TMP / "small.toml").write_text(STAND)
    # In the control, hosts 9 to 16 have given their seats at the towers up again before the second
    # pause.
    control = rehearse("control", *pauses(0.1, 8, 2), *pauses(5.25, 16, 5))
    struck = rehearse("struck", *pauses(2.8, 8, 2), *pauses(5.25, 16, 5))
    finish(
        UNSURE if control[1] else BUG if struck[1] else RIGHT,
        (
            f"3.15 s between the faults: {control[0]}, {dict(control[1])}. 0.45 s between:"
            f" {struck[0]}, {dict(struck[1])}"
        ),
    )


@fault_case("C14")
def test_hosts_that_restart_as_the_towers_pause_fetch_every_block():
    """The hosts restart just as both towers pause for 1.2 s. They must fetch every block that
    they answer for.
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

    def rehearse(name, pause_s):
        """Twice, since a host must hear a collector before its segment's start less 1 s."""
        struck = []
        for at_s in (3.82, 9.8):
            struck += [(at_s, "pause", tower, pause_s) for tower in ("tower-1", "tower-2")]
            struck += [(at_s + 0.01, "restart", host) for host in ("host-1", "host-2")]
        run = Run(
            name,
            TMP / "small.toml",
            "--segments=70",
            "--hosts=2",
            "--receivers-per-host=1",
            "--force",
            *sets(segment_ms=200, plan_ahead=50),
            faults(*struck),
        )
        word = run.result()["verdict"]
        return word, collections.Counter(
            (segment, cause)
            for segment, _, _, cause, absent in rows(run.out)
            if not absent and cause in ("feed", "off_air", "in_doubt")
        )

    (TMP / "small.toml").write_text(STAND)
    control, struck = rehearse("control", 0.8), rehearse("struck", 1.2)
    finish(
        UNSURE if control[1] else BUG if struck[1] else RIGHT,
        (
            f"a pause of 0.8 s: {control[0]}, {dict(control[1])}. Of 1.2 s: {struck[0]},"
            f" {dict(struck[1])}"
        ),
    )


@fault_case("C41")
def test_hosts_find_the_tower_that_is_on_air():
    """The first tier is down, and tower-1 is too for the first 3 s of that. Later tower-2,
    which is cut off from the store, runs out of plans. Tower-1 is on air by then, so no slot
    may be lacking.

    With --control, tower-1 is left alone.
    """
    cluster = LabCluster(10).start()
    faults = on([f"host-{number}" for number in range(1, 9)], Kind.KILL, 1, 17)
    faults += on("tower-2", Kind.CUT, 1, 17, "store")
    faults += [] if CONTROL else on("tower-1", Kind.KILL, 0.8, 4)
    options = "--segments=16", "--set=plan_ahead=10", "--min-hosts=10"
    verdict = cluster.rehearse("run", faults, *options)
    starved = [
        row for row in rows("run") if row.phone % 10 >= 8 and row.cause in ("feed", "off_air")
    ]
    segments = sorted({row.segment for row in starved})
    conclude(
        not starved, f"{verdict['verdict']}; {verdict['causes']}; no slots in segments {segments}"
    )


@fault_case("H7")
def test_the_towers_may_pause_while_the_only_host_is_dead():
    """A pause of both towers of under 1.2 s must change no outcome, also while the only host is
    dead.
    """
    dead = "segments = 12\n" + STAND + fault(3, "kill", "host-1", 6)
    pause = fault(4, "pause", "tower-1", 1.15) + fault(4, "pause", "tower-2", 1.15)
    runs = [Run(name, text, "--hosts", 1) for name, text in [("a", dead), ("b", dead + pause)]]
    control, both = (run.result() for run in runs)
    figure = f"without the pause: {summary(control)}\nwith it: {summary(both)}"
    finish(UNSURE if harm(control) else BUG if harm(both) else RIGHT, figure)


@fault_case("J321")
def test_a_slow_link_is_dialled_again():
    """All that goes to a host takes 0.48 s longer. One tower restarts, and the other dies 7 s
    later. One is always up, so no outcome may change.

    With --control, nothing is delayed.
    """
    FAULTS = on("tower-1", Kind.KILL, 2, 2.2) + on("tower-2", Kind.KILL, 9, 999)

    cluster = LabCluster(1, FAULTS)
    way = SlowWay([cluster.lab.nodes["host-1"].node.address], 480_000)
    options = "--segments=15", "--set=plan_ahead=15", "--set=spread_ms=0"
    run = cluster.start().air("run", *options, "--phones=40")
    cluster.strike(FAULTS, run)
    run.at(0.5)
    if not CONTROL:
        way.begin()
    verdict = run.result()
    cluster.tell("run", verdict)
    spoilt = sorted({row.segment for row in rows("run") if row.absent or not row.layer})
    conclude(
        not spoilt and not verdict["unreported"],
        f"{verdict['verdict']}; absent or without a layer in segments {spoilt}",
    )
