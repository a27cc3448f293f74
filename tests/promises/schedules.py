"""The schedules of faults that the tests run. Times are seconds of run time."""

import itertools
import math
import random
from collections import Counter
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from promises.faults import HARMLESS, MACHINE, OPERATOR, Fault, Kind
from promises.judge.judgement import RETURNS, STALLS
from promises.judge.links import COLLECTORS, STORES, TOWERS
from promises.judge.outcome_rules import ONLY_STALLED, OVERDUE, OVERRULED, PREVIEWED, WITHHELD
from promises.judge.stand_in_rules import (
    BY_A_NEWCOMER,
    BYSTANDERS,
    LEFT_OUT,
    LINGERING,
    STOOD_IN,
    WENT_HOME,
)
from promises.judge.time_rules import COSTLY_STOPS, EXTRA_HEAD_START
from promises.lab.conditions import PERFECT, Conditions
from promises.lab.lab import FORGED, STORE_LEADER
from promises.lab.network import BLOCKED, BY_TCP, BY_UDP, LOST
from promises.lab.trial import OFF_AIR_NOTICES, STALE_TIMES, Trial
from promises.random_faults import Dice
from promises.schema import REPOSITORY

CROWD = Path(__file__).with_name("crowd.toml")
MODES = CROWD.with_name("modes.toml")
KESTREL = REPOSITORY / "examples" / "kestrel-arena.toml"
THREE_CAMERAS = KESTREL.with_name("three-cameras.toml")
# Enough for a second tier of relays.
HOSTS = 12
RECEIVERS = 2
FIRST_TIER = tuple(f"host-{number}" for number in range(1, 9))
SECOND_TIER = tuple(f"host-{number}" for number in range(9, HOSTS + 1))
THREE_HOSTS = FIRST_TIER[:3]
TOWERS_RACK = (*TOWERS, "store-1", "collector-1", "collector-2")
REPAIRED = "layercast_datagram_messages_repaired_total"
REFUSED = "layercast_datagrams_refused_total"
# A bundle then takes many packets, and TCP's window matters.
WIDE_STREAM = ["--set=packet_bytes=1400", "--set=budget=600"]
# The feed then streams over TCP, as it does in a local run.
WITHOUT_UDP = Conditions(longest_datagram=0)
DISTANT = Conditions(loss=0.02, delay_ms=10)
# Nothing but the lead is left to absorb a fault.
NO_SLACK = ["--set=deadline_ms=200", "--set=spread_ms=0"]
# Nor does a block open early. The crowd's fades shrink with its segments.
NO_HEAD_START = [
    *NO_SLACK,
    "--set=segment_ms=200",
    "--set=plan_ahead=30",
    "--set=group.near.burst_ms=3",
    "--set=group.far.burst_ms=12",
]
# A cohort has 50 ms.
LATE_SPREAD = ["--set=spread_ms=950"]
HALF_TIME = ("at_s=4", "for_s=5")
CHANGES = [f"outcomes changed: {cause}" for cause in ("missed", "feed", "off_air", "in_doubt")]
IN_DOUBT = CHANGES[-1]
ABSENCES = [f"outcomes absent: {why}" for why in ("down", "paused", "cut_off")]
GONE = "outcomes absent: gone"
UNREPORTED = "outcomes unreported"
NEVER = math.inf


@dataclass(frozen=True)
class Schedule:
    segments: int
    faults: list[Fault]
    # Figures that must be above zero, lest the test pass because its faults did not bite.
    must_see: list[str] = field(default_factory=list)
    must_not_see: list[str] = field(default_factory=list)
    # The product's verdict, where the schedule settles it.
    verdict: str | None = "kept"
    options: list[str] = field(default_factory=list)
    hosts: int = HOSTS
    scenario: Path = CROWD
    real_bytes: bool = False
    # It takes whole cores, so nothing else may run beside it.
    alone: bool = False
    conditions: Conditions = PERFECT
    # Datagrams must carry more of the feed than TCP does.
    by_datagrams: bool = False
    # The budget is so tight that a rival's plans may break the promise.
    equal_towers: bool = False
    # As in a Trial.
    lodgers: dict[str, str] = field(default_factory=dict)
    followed: bool = False
    stopped: tuple[str, ...] = ()
    fitted: bool = False
    stand_ins: bool = False
    join_s: float | None = None
    receivers: int = RECEIVERS

    @property
    def needs(self) -> dict[str, int]:
        """With fewer cores, the machine itself holds up nodes that no fault touches."""
        cores = 3 if self.hosts <= len(FIRST_TIER) else 4
        # Hosts that wake together all catch up at once, in what is left before a deadline.
        if self.hosts > 2 * HOSTS or (cores > 3 and NO_SLACK[0] in self.options):
            cores = 7
        return {
            "cores": 6 if self.alone else cores,
            "faults": True,
            "alone": self.alone or self.fitted,
        }

    @property
    def rival_towers(self) -> bool:
        """Equal proposals would hide a broken commit."""
        struck = {fault.role for fault in self.faults if fault.kind not in HARMLESS}
        return not self.equal_towers and not struck.isdisjoint({"tower", "store"})

    def objections(self, findings: dict[str, Any]) -> list[str]:
        """To a trial's findings.json: the rules violated, and what else is not as it must be."""
        figures = Counter(findings["figures"])
        rivalry = ["segments with differing proposals"] if self.rival_towers else []
        wanted = ["releases checked", *rivalry, *self.must_see]
        unstalled = figures - Counter(findings["stalled"])
        found = [*findings["violations"], *filter(unstalled.get, self.must_not_see)]
        found += (f"no {figure}" for figure in wanted if not figures[figure])
        if self.by_datagrams and figures[BY_UDP] <= figures[BY_TCP]:
            found.append("TCP carried the feed")
        if self.verdict not in (None, findings["verdict"], *findings["verdicts_but_for_stalls"]):
            found.append(f"the verdict is not {self.verdict}")
        return found

    def trial(self, scratch: Path) -> Trial:
        scenario = _with_real_bytes(scratch, self.segments) if self.real_bytes else self.scenario
        options = [f"--segments={self.segments}", *self.options]
        return Trial(
            scenario,
            options,
            self.faults,
            self.hosts,
            self.receivers,
            self.rival_towers,
            self.conditions,
            self.lodgers,
            self.followed,
            self.stopped,
            self.fitted,
            self.stand_ins,
            self.join_s,
        )


def _with_real_bytes(scratch: Path, segments: int) -> Path:
    bytes_from = random.Random(1)
    for segment in range(segments):
        for layer, size in enumerate((2300, 4700, 9500), start=1):
            (scratch / f"{segment}-{layer}.bin").write_bytes(bytes_from.randbytes(size))
    synthetic = "layer_packets = [12, 24, 48]\nvariation = 0.2"
    scenario = scratch / CROWD.name
    scenario.write_text(CROWD.read_text().replace(synthetic, 'files = "{segment}-{layer}.bin"'))
    return scenario


def on(
    targets: str | tuple[str, ...], kind: Kind, start: float, end: float, *peers: str
) -> list[Fault]:
    each = (targets,) if isinstance(targets, str) else targets
    return [Fault(target, kind, start, end, peers) for target in each]


def _drawn(seed: int) -> Schedule:
    segments = 40
    kinds = set(Kind.__members__.values()) - HARMLESS
    faults = Dice(seed, HOSTS, RECEIVERS, kinds).draw(seconds=segments, mean_gap_s=1.2)
    return Schedule(segments, faults, verdict=None)


def _cuts_in_turn(spans: list[tuple[float, float]]) -> list[Fault]:
    """Each strikes the next host a second later, and its times count from that second."""
    kinds = itertools.cycle((Kind.CUT, Kind.DEAF, Kind.MUTE))
    return [
        Fault(f"host-{turn + 1}", kind, turn + start, turn + end)
        for turn, (kind, (start, end)) in enumerate(zip(kinds, spans))
    ]


def _from_openings(faults: list[Fault]) -> list[Fault]:
    """Under NO_SLACK, a frame's last bundle leaves and a block opens at their whole seconds."""
    return [fault.shifted(0.2) for fault in faults]


def _unexcused(segments: int, faults: list[Fault], cause: str, hosts: int = 3) -> Schedule:
    must_see = [f"outcomes changed: {cause}"]
    return Schedule(segments, faults, must_see, ["outcomes absent: cut_off"], "broken", hosts=hosts)


def _zone(*inside: str) -> Schedule:
    nodes = (*TOWERS, *STORES, *COLLECTORS, *FIRST_TIER, "host-9")
    faults = on(inside, Kind.CUT, 2.3, 10.3, *(node for node in nodes if node not in inside))
    return Schedule(15, faults, ["outcomes absent: cut_off"], CHANGES, hosts=9)


SCHEDULES = {
    # A tenth of the phones get a corrupt packet in each segment, and strangers knock.
    "corruption": Schedule(
        8,
        on(("store-1", "tower-1", "host-1", "collector-1"), Kind.STRANGER, 2, 2),
        must_see=["decoded layers compared with the source"],
        verdict="broken",
        options=["--set=group.*.corrupt=0.004", "--best-effort"],
        hosts=3,
        real_bytes=True,
    ),
    # Each tower in turn commits alone, and the other must air those plans.
    "towers": Schedule(
        34,
        on("tower-1", Kind.KILL, 1.4, 3.7)
        + on("tower-2", Kind.POWER, 6.5, 8.2)
        + on("tower-1", Kind.PAUSE, 10.3, 12.6)
        + on("tower-2", Kind.WIPE, 14.4, 15.1)
        + on("tower-1", Kind.REWIND, 17.6, 18.3)
        + on("tower-2", Kind.CUT, 20.2, 22.4)
        + on("tower-1", Kind.MUTE, 24.7, 26.1)
        + on("tower-2", Kind.FULL, 28.2, 31.5),
        must_see=["plans as in simulation 1", "plans as in simulation 2"],
    ),
    "both_towers_down": Schedule(
        18,
        on("tower-1", Kind.KILL, 3.3, 9.4)
        + on("tower-2", Kind.WIPE, 4.6, 8.5)
        + on("host-2", Kind.KILL, 5.5, 6.5),
        must_see=["outcomes changed: off_air"],
        verdict="broken",
    ),
    "stores": Schedule(
        40,
        on(STORE_LEADER, Kind.KILL, 1.2, 2.5)
        + on(STORE_LEADER, Kind.PAUSE, 7.2, 10.1)
        + on("store-2", Kind.WIPE, 12.3, 13.0)
        + on(STORE_LEADER, Kind.DEAF, 18.4, 21.2)
        + on("store-3", Kind.REWIND, 23.5, 24.2)
        + on(STORE_LEADER, Kind.CUT, 29.1, 31.3)
        + on("store-1", Kind.FULL, 33.0, 36.0),
        hosts=3,
    ),
    # Two ledgers cannot sync for a while, so what etcd decides then must not go on air. The power
    # then fails for all three, and a tower that has seen none of those plans proposes its own.
    "stores_lose_power": Schedule(
        20,
        on("store-1", Kind.STALL, 3.2, 5.0)
        + on("store-2", Kind.STALL, 3.2, 5.0)
        + on(STORES, Kind.POWER, 4.8, 5.5)
        + on("tower-2", Kind.WIPE, 0.5, 5.2)
        + on("store-3", Kind.WIPE, 10.0, 10.5),
        hosts=3,
    ),
    # Store 3 misses plans that 1 and 2 commit for tower 1. Then 2 forgets them, and 2 and 3 are a
    # quorum. Tower 2 has never seen those plans, and proposes its own.
    "etcd_trap": Schedule(
        26,
        on("store-3", Kind.KILL, 1.0, 7.0)
        + on("tower-2", Kind.WIPE, 0.5, 7.0)
        + on("store-2", Kind.REWIND, 6.4, 7.0)
        + on("store-1", Kind.KILL, 6.4, 13.0),
        must_see=["store outages"],
        verdict=None,
        hosts=3,
    ),
    "long_store_outage": Schedule(
        30,
        on(STORES, Kind.KILL, 2.3, 16.3),
        must_see=["store outages", "outcomes changed: off_air", OFF_AIR_NOTICES],
        verdict="broken",
        hosts=3,
    ),
    # The recorder still reads the store, and so knows for certain what was not in it.
    "towers_cut_from_store": Schedule(
        18,
        on(TOWERS, Kind.CUT, 1.5, 11.5, "store"),
        must_see=["outcomes changed: off_air"],
        verdict="broken",
        hosts=3,
    ),
    # The air comes back at different times before a block's end, and to some hosts before others.
    # These towers still reach the collectors, so it is the feed that fails. Nobody is absent.
    "towers_cut_from_hosts": Schedule(
        30,
        on(TOWERS, Kind.CUT, 1.3, 5.1, "host")
        + on(TOWERS, Kind.MUTE, 7.9, 11.3, "host")
        + on(TOWERS, Kind.CUT, 13.6, 18.5, "host")
        + on(TOWERS, Kind.DEAF, 20.8, 25.7, "host"),
        must_see=["outcomes changed: feed"],
        verdict="broken",
    ),
    # The towers still reach the store, and vouch for slots that no host gets. The hosts hear
    # nobody but each other, and no fault struck them.
    "back_end_loses_its_uplink": Schedule(
        16,
        on(TOWERS + STORES + COLLECTORS, Kind.CUT, 2.3, 12.3, "host"),
        must_see=["outcomes changed: feed"],
        must_not_see=ABSENCES,
        verdict="broken",
    ),
    "towers_rack_cut_off": Schedule(
        16,
        on(TOWERS_RACK, Kind.CUT, 2.3, 12.3, "host", "store-2", "store-3", "collector-3"),
        must_see=["outcomes changed: feed"],
        must_not_see=ABSENCES,
        verdict="broken",
    ),
    # These hosts also hear only each other, but the rest get the slots.
    "rack_of_hosts_cut_off": Schedule(
        12,
        on(FIRST_TIER, Kind.CUT, 2.3, 8.3, "tower", "store", "collector", *SECOND_TIER),
        must_see=["outcomes absent: cut_off"],
        must_not_see=CHANGES,
        conditions=DISTANT,
    ),
    # Their collectors still answer them, but are cut off too.
    "zone_cut_off": _zone("store-3", "collector-3", "host-7", "host-8", "host-9"),
    "zone_with_two_collectors_cut_off": _zone("collector-1", "collector-2", "host-1"),
    # The lead covers these, at whatever point of a segment they begin.
    "brief_cuts_and_pauses": Schedule(
        23,
        _from_openings(
            _cuts_in_turn([(0.55 + turn * 0.09, 1.7 + turn * 0.09) for turn in range(12)])
            + on(TOWERS, Kind.PAUSE, 14.9, 16.05)
            + on(TOWERS, Kind.CUT, 18.8, 19.95)
        ),
        must_not_see=CHANGES + ABSENCES,
        options=NO_SLACK,
        conditions=DISTANT,
    ),
    # The head start is 2.3 s. Sent only the lead ahead, every block would be 0.28 s overdue.
    "head_start_beyond_the_lead": Schedule(
        5,
        [],
        must_not_see=CHANGES + ABSENCES,
        options=[*NO_SLACK, "--set=segment_ms=2500"],
        hosts=3,
    ),
    "silent_towers": Schedule(
        19,
        on(TOWERS, Kind.PAUSE, 0.7, 4.3)
        + on(TOWERS, Kind.CUT, 6.4, 10.1)
        + on(TOWERS, Kind.KILL, 12.6, 15.8),
        must_see=["outcomes changed: off_air"],
        must_not_see=["outcomes changed: feed", *ABSENCES],
        verdict="broken",
        options=NO_SLACK,
        conditions=DISTANT,
    ),
    "relays_without_slack": Schedule(
        19,
        _from_openings(
            on("host-1", Kind.PAUSE, 0.9, 3.2)
            + on("host-2", Kind.KILL, 1.8, 2.6)
            + on(FIRST_TIER, Kind.PAUSE, 5.8, 8.9)
            + on(FIRST_TIER, Kind.KILL, 12.8, 14.3)
        ),
        must_see=["outcomes absent: down", "outcomes absent: paused"],
        options=NO_SLACK,
        conditions=DISTANT,
    ),
    # With the time from its relay alone, a host would be in doubt by more than the deadline.
    "far_from_the_towers": Schedule(
        25,
        [],
        must_not_see=[*CHANGES, EXTRA_HEAD_START],
        options=NO_HEAD_START,
        conditions=Conditions(delay_ms=55),
    ),
    "kestrel_arena": Schedule(
        10,
        on("tower-1", Kind.KILL, 1.4, 20) + on("host-1", Kind.KILL, 3.6, 5.1),
        must_see=["outcomes absent: down"],
        options=["--phones=1000", "--set=budget=1050", "--set=spread_ms=750"],
        hosts=10,
        scenario=KESTREL,
        equal_towers=True,
    ),
    "kestrel_arena_with_a_late_spread": Schedule(
        8,
        on("tower-1", Kind.KILL, 0.4, 9)
        + on("host-1", Kind.KILL, 1.6, 3.1)
        + on("host-2/0", Kind.KILL, 3.0, 3.0)
        + on("host-3", Kind.CUT, 2.3, 5.5),
        must_see=["outcomes absent: down", "outcomes absent: cut_off"],
        must_not_see=CHANGES,
        options=["--phones=1000", "--set=budget=975", *LATE_SPREAD],
        hosts=4,
        scenario=KESTREL,
        equal_towers=True,
    ),
    # Each begins as a frame's last bundles leave, and those are still there at the block's opening.
    "brief_cuts_with_a_late_spread": Schedule(
        8,
        _cuts_in_turn(3 * [(0.95, 2.1)]) + on(TOWERS, Kind.PAUSE, 5.95, 7.1),
        must_not_see=[*CHANGES, *ABSENCES, OVERDUE, WITHHELD],
        options=LATE_SPREAD,
        hosts=3,
    ),
    # One block is whole only after its opening, and the next lacks slots until its end.
    "towers_pause_past_the_lead": Schedule(
        6,
        on(TOWERS, Kind.PAUSE, 0.9, 3.2),
        must_see=[OFF_AIR_NOTICES],
        must_not_see=["outcomes changed: feed", *ABSENCES],
        verdict=None,
        options=LATE_SPREAD,
        hosts=3,
    ),
    # Its blocks open before their frames begin.
    "heavy_crowd": Schedule(
        50,
        [
            *on("host-1", Kind.CUT, 0.5, 1.7),
            *on("host-2/0", Kind.PAUSE, 2.05, 2.15),
            *on("host-1", Kind.PAUSE, 3.5, 6.2),
            *on("host-2/1", Kind.KILL, 5, 5),
            *on("host-2", Kind.KILL, 7, 7.5),
        ],
        must_see=[EXTRA_HEAD_START, "outcomes absent: paused", "outcomes absent: down"],
        must_not_see=CHANGES[:3],
        options=NO_HEAD_START,
        hosts=2,
        fitted=True,
    ),
    # Its phones are dear enough for the lab to catch a receiver among them.
    "cohorts_stopped": Schedule(
        8,
        [],
        must_see=[COSTLY_STOPS, "outcomes absent: paused"],
        options=[
            "--phones=9000",
            "--set=spread_ms=900",
            "--set=packet_bytes=1400",
            "--set=video.layer_packets=[24, 48, 96]",
            "--set=budget=600",
        ],
        hosts=3,
        stopped=("host-1/0", "host-1/1", "host-2/0", "host-2/1", "host-3/0"),
    ),
    "modes": Schedule(
        8,
        on(("tower-1", "host-1"), Kind.KILL, 1.4, 3.6),
        must_see=["outcomes absent: down"],
        hosts=10,
        scenario=MODES,
    ),
    # A tower and a host come back, and a receiver starts anew, while the crowd is away.
    "three_cameras": Schedule(
        14,
        [
            *on(("tower-1", "host-1"), Kind.KILL, 2.4, 5.6),
            *on("host-2/0", Kind.KILL, 6.3, 6.3),
            *on("host-3", Kind.PAUSE, 7.4, 10.6),
            *on("collector-1", Kind.KILL, 8.2, 10.2),
        ],
        must_see=["outcomes absent: down", "outcomes absent: paused"],
        options=[
            "--phones=900",
            "--set=spread_ms=750",
            "--set=budget=2600",
            "--set=plan_ahead=6",
            *(f"--set={what}.*.{when}" for what in ("move", "event") for when in HALF_TIME),
        ],
        hosts=4,
        scenario=THREE_CAMERAS,
        equal_towers=True,
    ),
    # No other host can tell that the slots were on air.
    "lone_host": Schedule(
        9,
        on("host-1", Kind.CUT, 0.6, 6.2),
        must_see=["outcomes absent: cut_off"],
        hosts=1,
    ),
    "cut_while_the_other_host_is_away": Schedule(
        12,
        on("host-2", Kind.CUT, 0.7, 9.2)
        + on("host-1", Kind.PAUSE, 0.6, 4.4)
        + on("host-1", Kind.KILL, 6.5, 7.2),
        must_see=ABSENCES,
        hosts=2,
    ),
    "hosts": Schedule(
        26,
        on(("host-1", "host-2"), Kind.KILL, 2.4, 4.7)
        + on("host-3", Kind.PAUSE, 3.6, 8.6)
        + on("host-10", Kind.POWER, 5.3, 5.8)
        + on("host-4/host", Kind.PAUSE, 7.5, 9.9)
        + on(("host-5", "host-11"), Kind.CUT, 9.3, 14.2)
        + on("host-1", Kind.MUTE, 12.4, 16.6)
        + on("host-2", Kind.DEAF, 15.5, 19.3)
        + on("host-6", Kind.CUT, 4.0, 20.0, "tower-1")
        + on("host-7", Kind.FULL, 10.2, 16.2)
        + on("host-12", Kind.STALL, 14.0, 19.0),
        must_see=ABSENCES,
    ),
    # So near a block's end, some hosts fetch the slots in time and others do not. Nobody may be
    # absent, whoever wins those races. Only the last cut is sure to lose slots, and the collectors
    # then come back with the towers.
    "towers_back_at_the_last_moment": Schedule(
        39,
        [
            fault
            for turn, kind in enumerate(4 * [Kind.CUT, Kind.DEAF])
            for fault in on(TOWERS, kind, 1.2 + 4 * turn, 3.65 + 4.04 * turn, "host")
        ]
        + on(TOWERS + COLLECTORS, Kind.CUT, 33.2, 37.75, "host"),
        must_not_see=ABSENCES,
        must_see=["outcomes changed: feed"],
        verdict="broken",
        options=["--set=spread_ms=0"],
        conditions=WITHOUT_UDP,
    ),
    # More hosts lose every relay at once than the towers will feed.
    "first_tier": Schedule(
        30,
        on(FIRST_TIER, Kind.KILL, 2.3, 4.4)
        + on(FIRST_TIER, Kind.PAUSE, 11.8, 14.3)
        + on(FIRST_TIER, Kind.CUT, 21.6, 26.5),
        must_see=ABSENCES,
        hosts=28,
    ),
    "first_tier_cut_from_afar": Schedule(
        9,
        on(FIRST_TIER, Kind.CUT, 2.7, 6.2),
        must_see=["outcomes absent: cut_off"],
        options=["--set=spread_ms=0"],
        conditions=Conditions(loss=0.01, delay_ms=40),
    ),
    "first_tier_cut_after_a_host": Schedule(
        12,
        on("host-10", Kind.CUT, 1.1, 4.3) + on(FIRST_TIER, Kind.CUT, 3.15, 7),
        must_see=["outcomes absent: cut_off"],
        options=[*WIDE_STREAM, "--set=spread_ms=0"],
        conditions=Conditions(loss=0.01, delay_ms=20),
    ),
    # The feed has to run up the tree, and no host is cut off. A long segment leaves time to fail
    # over. If relays then vouch for each other in a ring, the feed stalls again at some deadline.
    "first_tier_cut_from_towers": Schedule(
        8,
        on(FIRST_TIER, Kind.CUT, 0.5, 17.8, "tower"),
        options=["--set=segment_ms=2200", "--set=deadline_ms=400", "--set=spread_ms=0"],
        hosts=15,
        conditions=Conditions(loss=0.01, delay_ms=20),
    ),
    # The slots come back with ever less time to fetch them. Later cuts outlast a link.
    "cuts_heal_at_the_last_moment": Schedule(
        18,
        _cuts_in_turn(
            [(0.8, end) for end in (2.6, 2.7, 2.8, 2.9, 2.95, 3.6, 3.7, 3.6, 3.95, 4.6, 4.8, 4.97)]
        ),
        must_see=["outcomes absent: cut_off"],
        must_not_see=CHANGES,
        options=[*WIDE_STREAM, "--set=spread_ms=0"],
    ),
    # Each begins 0.15 s before a frame's last bundle leaves. That block opens at 3.2 s, and ends
    # at 4 s.
    "cuts_with_a_short_deadline": Schedule(
        12,
        _cuts_in_turn([(1.05, end) for end in (2.2, 2.5, 4.6, 2.55, 4.25, 5.3, 3.45)]),
        must_see=["outcomes absent: cut_off"],
        must_not_see=CHANGES,
        options=[*NO_SLACK, *WIDE_STREAM],
        hosts=7,
    ),
    # These end before any proof of a cut could come, so the lead has to cover them.
    "short_cuts_with_a_short_deadline": Schedule(
        9,
        _cuts_in_turn([(1.25, end) for end in (1.7, 1.8, 2.0, 1.8, 2.0, 1.7)]),
        must_not_see=CHANGES + ABSENCES,
        options=["--set=deadline_ms=400", "--set=spread_ms=0", *WIDE_STREAM],
        hosts=6,
    ),
    # Hosts 1 and 3 get the towers back long after the rest, and their relays stand still. No fault
    # struck them, so they are present. Host 5 is not: the towers were sending.
    "late_after_silent_towers": Schedule(
        18,
        [
            fault
            for start, back in ((1.4, 5.2), (10.4, 13.9))
            for fault in on(TOWERS, Kind.CUT, start, back, "host")
            + on(TOWERS, Kind.CUT, start, back + 1.5, "host-1", "host-3")
            + on(("host-2", "host-4"), Kind.PAUSE, back - 0.3, back + 1.5)
        ]
        + on("host-5", Kind.CUT, 1.2, 4.3),
        must_see=["outcomes changed: feed"],
        verdict="broken",
    ),
    # These hosts are present until the towers are back.
    "cut_while_towers_are_silent": Schedule(
        20,
        on(TOWERS, Kind.CUT, 1.4, 5.9)
        + on("host-2", Kind.CUT, 2.5, 17.5)
        + on("host-3", Kind.MUTE, 3.5, 17.5)
        + on("host-10", Kind.DEAF, 4.7, 17.5),
        must_see=["outcomes changed: off_air", "outcomes absent: cut_off"],
        verdict="broken",
    ),
    # At this bitrate a stream over TCP soon stops for want of acknowledgements.
    "hosts_cut_one_way": Schedule(
        18,
        on("host-1", Kind.MUTE, 1.8, 6.1)
        + on("host-2", Kind.DEAF, 4.7, 9.3)
        + on("host-3", Kind.MUTE, 10.4, 14.6),
        must_see=["outcomes absent: cut_off"],
        options=["--set=packet_bytes=1400", "--set=budget=1200"],
        hosts=4,
    ),
    # The worst-placed phones fall short, and the verdict must not count them.
    "partial_coverage": Schedule(
        6,
        on("host-2", Kind.PAUSE, 1.6, 3.3),
        must_see=["outcomes absent: paused"],
        options=["--set=group.far.coverage=0.5", "--set=group.far.loss=[0.0, 0.9]"],
        hosts=3,
    ),
    "hosts_lose_disks": Schedule(
        20,
        on("host-1", Kind.WIPE, 4.5, 6.5)
        + on("host-2", Kind.KILL, 3.4, 4.1)
        + on("host-2", Kind.REWIND, 11.4, 13.2)
        + on("host-3", Kind.REWIND, 8.6, 9.2),
        must_see=["outcomes unreported"],
        must_not_see=[GONE, IN_DOUBT],
        verdict="incomplete",
        hosts=4,
    ),
    # A relay's machine vanishes, two hosts are replaced, and one is lost too late for a proof.
    # In so short a run, their edges are 5% of the outcomes.
    "hosts_lost_for_good": Schedule(
        32,
        on("host-1", Kind.CUT, 1.3, NEVER)
        + on("host-1", Kind.WIPE, 1.4, NEVER)
        + on("host-10", Kind.NOTICE, 1.6, 5.6)
        + on("host-2", Kind.WIPE, 14.6, 25.2)
        + on("host-3", Kind.NOTICE, 21.5, NEVER)
        + on("host-11", Kind.WIPE, 30.5, NEVER),
        must_see=[GONE, IN_DOUBT],
        must_not_see=[*CHANGES[:-1], "outcomes unreported"],
        options=["--set=promise=0.9"],
    ),
    "zone_lost_for_good": Schedule(
        24,
        on(("tower-2", "store-3", "collector-3", "host-3", "host-4"), Kind.KILL, 1.4, NEVER),
        must_see=[GONE, IN_DOUBT],
        must_not_see=[*CHANGES[:-1], "outcomes unreported"],
        verdict="incomplete",
        hosts=4,
    ),
    "hosts_lost_while_the_feed_fails": Schedule(
        20,
        on("host-1", Kind.WIPE, 0.4, NEVER)
        + on(TOWERS, Kind.CUT, 6.3, 14.3, "host")
        + on("host-2", Kind.NOTICE, 11.5, NEVER),
        must_see=[GONE, "outcomes changed: feed"],
        must_not_see=["outcomes unreported"],
        verdict="broken",
        hosts=3,
    ),
    # The collectors hear it, so it is not gone. Its feed has failed.
    "replacement_finds_no_feed": Schedule(
        18,
        on("host-1", Kind.NOTICE, 1.5, 9.5) + on("host-1", Kind.CUT, 9, NEVER, "tower", "host"),
        must_see=[GONE, "outcomes unreported"],
        verdict="incomplete",
        hosts=3,
    ),
    # Some pauses end between a deadline and the sealing of its batch, 250 ms later.
    "receivers": Schedule(
        20,
        on("host-1/0", Kind.KILL, 1.5, 1.5)
        + on("host-1/1", Kind.KILL, 6.02, 6.02)
        + on("host-2/0", Kind.PAUSE, 1.7, 4.12)
        + on("host-2/1", Kind.PAUSE, 3.7, 9.12)
        + on("host-2/*", Kind.PAUSE, 12.7, 15.12)
        + on("host-3/*", Kind.KILL, 4.2, 9.2)
        + on("host-3/0", Kind.PAUSE, 13.4, 14.4)
        + on("host-4/1", Kind.PAUSE, 5.5, 8.5)
        + on("host-4/1", Kind.KILL, 7.5, 7.5),
        must_see=["outcomes absent: down", "outcomes absent: paused"],
        hosts=4,
    ),
    "collectors": Schedule(
        26,
        on("collector-1", Kind.STALL, 3.0, 6.0)
        + on("collector-1", Kind.POWER, 5.7, 6.5)
        + on("collector-2", Kind.FULL, 6.0, 10.0)
        + on("collector-2", Kind.POWER, 9.6, 10.5)
        + on("collector-3", Kind.WIPE, 11.5, 12.5)
        + on("collector-1", Kind.REWIND, 13.5, 14.0)
        + on("collector-2", Kind.PAUSE, 13.0, 17.0)
        + on("collector-3", Kind.MUTE, 15.0, 19.0)
        + on(COLLECTORS, Kind.POWER, 22.6, 23.4),
        hosts=4,
    ),
    # Nothing tells the host's death from a failure of its feed and its disk.
    "collectors_down_for_a_minute": Schedule(
        66,
        on(COLLECTORS, Kind.POWER, 4.5, 64.5) + on("host-2", Kind.POWER, 30.5, 32.5),
        must_see=[IN_DOUBT],
        must_not_see=[*CHANGES[:-1], *ABSENCES, "outcomes unreported"],
        verdict="incomplete",
        hosts=3,
    ),
    "overload": Schedule(
        12,
        on("host-1/*", Kind.STARVE, 2.5, 7.5),
        must_see=["outcomes changed: missed"],
        verdict="broken",
        options=["--phones=12000"],
        hosts=2,
        alone=True,
    ),
    "starved_host": Schedule(
        12,
        on("host-1", Kind.STARVE, 0.5, 8.5),
        must_see=["outcomes changed: missed"],
        verdict="broken",
        options=["--set=packet_bytes=1400", "--set=budget=2400"],
        hosts=2,
        alone=True,
    ),
    "distant_and_lossy": Schedule(
        12,
        on(("host-1", "tower-2"), Kind.KILL, 3.4, 6.6),
        must_see=[LOST, REPAIRED],
        options=WIDE_STREAM,
        conditions=Conditions(loss=0.01, delay_ms=10),
        by_datagrams=True,
    ),
    # The cut shows that no datagram slips through one.
    "very_lossy": Schedule(
        12,
        on("host-1", Kind.KILL, 2.4, 4.6) + on("host-2", Kind.DEAF, 5.7, 10.2),
        must_see=[LOST, REPAIRED, "outcomes absent: cut_off"],
        conditions=Conditions(loss=0.05, duplication=0.02, reordering=0.05),
        by_datagrams=True,
    ),
    "udp_blocked": Schedule(
        8,
        on("host-1", Kind.KILL, 2.4, 4.6),
        must_see=[BLOCKED],
        conditions=WITHOUT_UDP,
    ),
    # Short datagrams pass, so a path seems to work until it is given a bundle.
    "long_datagrams_vanish": Schedule(
        8,
        on("host-1", Kind.KILL, 2.4, 4.6),
        must_see=[BLOCKED],
        options=WIDE_STREAM,
        hosts=4,
        conditions=Conditions(longest_datagram=576),
    ),
    # Datagrams carry most of the feed only if the links go back to them.
    "udp_comes_and_goes": Schedule(
        24,
        on(FIRST_TIER, Kind.NO_UDP, 1.8, 4.3) + on("host-9", Kind.NO_UDP, 17.9, 18.2),
        must_see=[BLOCKED],
        options=WIDE_STREAM,
        by_datagrams=True,
    ),
    # With reordering, a forgery can arrive before the datagram that it was made from.
    "forged_datagrams": Schedule(
        10,
        on(("tower-1", "host-1", "host-9"), Kind.STRANGER, 1, 9) + on("host-1", Kind.KILL, 5, 5.5),
        must_see=[FORGED, REFUSED],
        conditions=Conditions(reordering=0.2),
        by_datagrams=True,
    ),
    # The forger is not delayed, so a forgery overtakes the datagram that these nodes sent.
    "forgeries_come_first": Schedule(
        10,
        on((*TOWERS, "host-1"), Kind.STRANGER, 0, 9),
        must_see=[FORGED, REFUSED],
        hosts=3,
        conditions=Conditions(delay_ms=20),
    ),
    # In each of these a fault of the back end breaks the promise, and small faults join it.
    "brief_pause_while_towers_stand_still": _unexcused(
        9, on(TOWERS, Kind.PAUSE, 1.3, 5.3) + on(THREE_HOSTS, Kind.PAUSE, 3.7, 3.95), "off_air"
    ),
    "small_faults_while_towers_are_dead": _unexcused(
        12,
        on(TOWERS, Kind.KILL, 0.6, 8.6)
        + on(THREE_HOSTS, Kind.CUT, 2.2, 3.3)
        + on(THREE_HOSTS, Kind.PAUSE, 4.3, 6.3)
        + on(("host-1/*", "host-2"), Kind.KILL, 6.9, 7.0),
        "off_air",
    ),
    # These would be claims beside a feed that worked.
    "long_faults_while_towers_are_dead": _unexcused(
        13,
        on(TOWERS, Kind.KILL, 0.6, 9.6)
        + on("host-1", Kind.PAUSE, 3.6, 7.4)
        + on("host-2", Kind.CUT, 3.6, 7.4),
        "off_air",
    ),
    # These cover the whole way of two blocks, so they are claims although the feed has failed.
    # Still there was nothing to be absent from.
    "whole_blocks_away_while_towers_are_dead": _unexcused(
        15,
        on(TOWERS, Kind.KILL, 0.6, 11.6)
        + on("host-1", Kind.PAUSE, 3.6, 9.4)
        + on("host-2", Kind.CUT, 3.6, 9.4),
        "off_air",
    ),
    "small_faults_while_the_feed_fails": _unexcused(
        13,
        on(TOWERS, Kind.CUT, 0.6, 9.6, "host")
        + on(THREE_HOSTS, Kind.PAUSE, 3.4, 3.65)
        + on(THREE_HOSTS, Kind.CUT, 4.5, 5.5)
        + on(THREE_HOSTS, Kind.PAUSE, 6.6, 7.7)
        + on(COLLECTORS, Kind.KILL, 7.2, 10.2),
        "feed",
    ),
    # A restart excuses its own two segments, and not the search for a feed that has failed.
    "hosts_restart_while_the_feed_fails": _unexcused(
        9, on(TOWERS, Kind.CUT, 1.3, 6.9, "host") + on(THREE_HOSTS, Kind.KILL, 1.35, 1.45), "feed"
    ),
    "hosts_stand_still_while_the_store_is_out": _unexcused(
        16, on(STORES, Kind.KILL, 0.3, 12.3) + on(THREE_HOSTS, Kind.PAUSE, 8.2, 10.4), "off_air"
    ),
    # These hosts can still reach any collector that runs.
    "feed_cut_with_two_collectors_down": _unexcused(
        12,
        on(("host-1", "host-4"), Kind.CUT, 1.3, 9.3, "tower", "host")
        + on(COLLECTORS[:2], Kind.KILL, 0.5, 10.5),
        "feed",
        hosts=4,
    ),
    "feed_cut_with_all_collectors_out": _unexcused(
        14,
        on(("host-1", "host-4"), Kind.CUT, 1.3, 11.3, "tower", "host")
        + on(COLLECTORS, Kind.KILL, 0.5, 4.4)
        + on(COLLECTORS, Kind.PAUSE, 7.2, 9.7),
        "feed",
        hosts=4,
    ),
    # The only collector that runs is on a tower's machine, so nothing tells this from a true cut.
    "feed_cut_with_a_collector_beside_a_tower": Schedule(
        10,
        on("host-1", Kind.CUT, 1.3, 7.3, "tower", "host", "collector-1")
        + on("tower-2", Kind.KILL, 0.2, 9.5)
        + on(COLLECTORS[1:], Kind.KILL, 0.2, 9.5),
        must_see=[IN_DOUBT],
        must_not_see=[*CHANGES[:-1], *ABSENCES, "outcomes unreported"],
        verdict="incomplete",
        hosts=3,
        lodgers={"collector-1": "tower-1"},
    ),
    # And these are true cuts, whatever became of some collectors.
    "cut_with_a_collector_beside_the_host": Schedule(
        10,
        on(("host-1", "collector-1"), Kind.CUT, 1.3, 7.3) + on("collector-2", Kind.KILL, 0.5, 8.5),
        must_see=["outcomes absent: cut_off"],
        must_not_see=CHANGES,
        hosts=3,
        lodgers={"collector-1": "host-1"},
    ),
    # The cut is logged at the other end.
    "two_hosts_cut_off_together": Schedule(
        10,
        on(TOWERS + STORES + COLLECTORS + THREE_HOSTS[:2], Kind.CUT, 1.3, 7.3, "host-3", "host-4"),
        must_see=["outcomes absent: cut_off"],
        must_not_see=CHANGES,
        hosts=4,
    ),
    # Host 2 is cut off a little later, and has a few more slots for host 1 when the two meet.
    "stragglers_in_a_rack_that_is_cut_off": Schedule(
        11,
        on("host-1", Kind.CUT, 2.1, 8.3, "tower", "store", "collector", "host-3", "host-4")
        + on("host-2", Kind.CUT, 2.25, 8.3, "tower", "store", "collector", "host-3", "host-4")
        + on("host-1", Kind.CUT, 2.1, 3.2, "host-2"),
        must_see=["outcomes absent: cut_off"],
        must_not_see=CHANGES,
        hosts=4,
    ),
    # The lead would cover the towers' cuts, but has not grown back when a host's begins.
    "cuts_just_after_the_towers": Schedule(
        17,
        _from_openings(
            on(TOWERS, Kind.CUT, 0.7, 1.85)
            + on("host-1", Kind.CUT, 1.8, 2.95)
            + on(TOWERS, Kind.CUT, 6.6, 7.75)
            + on("host-2", Kind.CUT, 7.7, 12.7)
        ),
        must_see=["outcomes absent: cut_off"],
        verdict=None,
        options=NO_SLACK,
        hosts=3,
    ),
    # Each host dies with reports that its disk has not taken.
    "hosts_die_with_failing_disks": Schedule(
        18,
        on("host-1", Kind.FULL, -0.5, 13.6)
        + on("host-1", Kind.KILL, 13.5, 14.5)
        + on("host-2", Kind.STALL, 2.2, 9.6)
        + on("host-2", Kind.POWER, 9.5, 10.5)
        + on("host-3", Kind.FULL, 2.4, 12.4)
        + on("host-3", Kind.POWER, 9.5, 12.6),
        must_see=["outcomes absent: down"],
        verdict=None,
        hosts=3,
    ),
    # Nor can those reports go anywhere else. And only its own disk knows that host 2 ran.
    "full_disk_and_no_collectors": Schedule(
        14,
        on(("host-1", "host-2"), Kind.FULL, -0.5, 9.6)
        + on(("host-1", "host-2"), Kind.POWER, 9.5, 10.5)
        + on("host-2", Kind.CUT, 0.3, 10.3)
        + on(COLLECTORS, Kind.KILL, 0.3, 10.3),
        must_see=["outcomes unreported"],
        verdict="incomplete",
        hosts=3,
    ),
    # Its own disk cannot even tell how long it ran.
    "hanging_disk_and_no_collectors": Schedule(
        14,
        on("host-1", Kind.STALL, 1.5, 9.6)
        + on("host-1", Kind.POWER, 9.5, 10.5)
        + on(COLLECTORS, Kind.KILL, 0.3, 10.3),
        must_see=["outcomes unreported"],
        verdict="incomplete",
        hosts=3,
    ),
    # These collectors would prove a gap, so only its disk or its parents can say that a host ran.
    "failing_disks_cut_from_the_collectors": Schedule(
        14,
        on("host-1", Kind.FULL, -0.5, 9.6)
        + on("host-2", Kind.STALL, 1.5, 9.6)
        + on(("host-1", "host-2"), Kind.POWER, 9.5, 10.5)
        + on(("host-1", "host-2"), Kind.CUT, 0.3, 10.3, "collector"),
        must_see=["outcomes unreported"],
        verdict="incomplete",
        hosts=3,
    ),
    # They wake to bytes that their children sent before dying, which prove no later life.
    "children_die_while_parents_are_paused": Schedule(
        14,
        on(("tower-1", "host-5", "host-7"), Kind.PAUSE, 2, 8)
        + on(THREE_HOSTS + SECOND_TIER, Kind.KILL, 3, 10),
        must_see=["outcomes absent: down"],
    ),
    # The restarted host gets the time from afar, and is in doubt by more than `deadline_ms`.
    # The head start would hide what that costs, so no block may be withheld. Its receivers then
    # die, and stand still from before an opening until just after that block's deadline.
    "operator_dies": Schedule(
        12,
        on(OPERATOR, Kind.KILL, 0.5, 0.5)
        + on("host-1", Kind.KILL, 0.9, 1.2)
        + on("host-1/1", Kind.KILL, 7.0, 7.0)
        + on("host-1/0", Kind.PAUSE, 8.5, 10.27),
        must_see=["outcomes absent: down", "outcomes absent: paused"],
        must_not_see=[*CHANGES, WITHHELD],
        options=NO_SLACK,
        hosts=3,
        conditions=Conditions(delay_ms=105, only_for_hosts=True),
    ),
    "operator_loses_its_disk": Schedule(
        8,
        on(OPERATOR, Kind.WIPE, 3.6, 3.6) + on(("tower-1", "collector-1"), Kind.WIPE, 4.4, 5.4),
        hosts=3,
    ),
    "two_runs": Schedule(
        4,
        on(OPERATOR, Kind.WIPE, 0.5, 0.5) + on(COLLECTORS, Kind.KILL, 1.5, 13.5),
        must_not_see=[STALE_TIMES],
        hosts=3,
        followed=True,
    ),
    # To the very end a plan takes four segments' time to make, so a tower must skip some to air
    # any, and the two together cannot air more than half.
    "towers_fall_behind": Schedule(
        44,
        on(TOWERS, Kind.COLD, 0, 22.5),
        must_see=[OFF_AIR_NOTICES, RETURNS],
        verdict="broken",
        options=[*NO_SLACK, "--set=segment_ms=500", "--set=budget=400"],
        hosts=3,
        real_bytes=True,
    ),
    # To the very end a commit takes longer than a segment, so plans must share commits.
    "slow_store": Schedule(
        44,
        on(STORES, Kind.SLOW, 0, 22.5),
        must_not_see=CHANGES + ABSENCES,
        verdict=None,  # With no spread, the rival's plans break the promise, if enough of them win.
        options=[*NO_SLACK, "--set=segment_ms=500", "--set=budget=400"],
        hosts=3,
    ),
    # All members start again each time, so the store has to be rebuilt without that ledger.
    "ledger_bits_flip": Schedule(
        36,
        [
            Fault(store, Kind.FLIP if place == turn % 3 else Kind.KILL, 9 * turn, 9 * turn + 0.5)
            for turn in range(4)
            for place, store in enumerate(STORES)
        ],
        hosts=3,
    ),
    # The lab does not log these, so only the witness can tell the judge of them.
    "machine_stalls": Schedule(
        24,
        on(MACHINE, Kind.PAUSE, 2.9, 3.3)
        + on(MACHINE, Kind.PAUSE, 8.4, 11.6)
        + on("host-2", Kind.KILL, 19.4, 21.2),
        must_see=[STALLS, ONLY_STALLED, "outcomes absent: down"],
        must_not_see=[*CHANGES, *ABSENCES[1:]],
        hosts=3,
    ),
    "random_1": _drawn(1),
    "random_2": _drawn(2),
}


def _stood_in(segments: int, faults: list[Fault], *must_see: str, **others: Any) -> Schedule:
    """Unless `others` differ, hosts have room for all, and only struck hosts' phones move."""
    usual: dict[str, Any] = {
        "must_see": [STOOD_IN, *must_see],
        "must_not_see": [LEFT_OUT, LINGERING, BYSTANDERS, *CHANGES[:-1], UNREPORTED],
        "hosts": 3,
    }
    return Schedule(segments, faults, stand_ins=True, **usual | others)


def _vanishing(hosts: tuple[str, ...], at: float) -> list[Fault]:
    """The cut keeps their links from closing."""
    return on(hosts, Kind.CUT, at, NEVER) + on(hosts, Kind.WIPE, at + 0.1, NEVER)


# Two segments in doubt, of a third of the hosts, leave 94% of twelve. With no stand-in, six do not.
BEARS_TWO_SEGMENTS = ["--set=promise=0.9"]
# A machine that is lost at 0.6 s into a second costs one segment. For three, its phones would have
# to move more than a second later than they should.
STAND_IN_SCHEDULES = {
    "calm": Schedule(
        8,
        [],
        must_not_see=[LINGERING, BYSTANDERS, *CHANGES, *ABSENCES],
        hosts=6,
        stand_ins=True,
    ),
    "vanish": _stood_in(12, _vanishing(("host-1",), 1.6), options=BEARS_TWO_SEGMENTS),
    # Three of them are relays. A host that is slow to find another may be stood in for too.
    "a_third_at_once": _stood_in(
        12,
        _vanishing((*THREE_HOSTS, "host-12"), 1.6),
        PREVIEWED,
        must_not_see=[LEFT_OUT, LINGERING, *CHANGES[:-1], UNREPORTED],
        options=BEARS_TWO_SEGMENTS,
        hosts=HOSTS,
    ),
    "goodbye": _stood_in(
        6,
        on("host-2", Kind.NOTICE, 1.6, NEVER),
        must_not_see=[LEFT_OUT, LINGERING, BYSTANDERS, *CHANGES, UNREPORTED],
    ),
    "cut": _stood_in(18, on("host-1", Kind.CUT, 0.6, 5.6), WENT_HOME),
    # Its collector hears only its own hosts, and gives them the others' phones while they can play.
    "zone_cut": _stood_in(
        9,
        _zone("store-3", "collector-3", "host-7", "host-8", "host-9").faults,
        must_not_see=[LEFT_OUT, *CHANGES, UNREPORTED],
        hosts=9,
    ),
    "pause": _stood_in(16, on("host-1", Kind.PAUSE, 0.6, 3.6), WENT_HOME),
    # Each dies with the guests of the one before. The last comes back on an empty disk.
    "rolling_restart": _stood_in(
        14,
        on("host-1", Kind.KILL, 0.6, 2.1)
        + on("host-2", Kind.POWER, 4.6, 6.1)
        + on("host-3", Kind.WIPE, 8.6, 10.6),
        options=BEARS_TWO_SEGMENTS,
    ),
    # The second host dies when the only collector left is the last to step in.
    "collectors_lost": _stood_in(
        10,
        on(COLLECTORS[:2], Kind.KILL, 0.3, 8.3)
        + on("host-1", Kind.KILL, 2.3, 7.3)
        + on("host-2", Kind.KILL, 4.3, 7.3),
    ),
    # No collector hears all the hosts, and the first hears no other collector.
    "collectors_half_connected": _stood_in(
        9,
        on("collector-1", Kind.CUT, 0.3, 8.3, "collector", "host-1", "host-2")
        + on("collector-2", Kind.CUT, 0.3, 8.3, "host-3")
        + on("collector-3", Kind.CUT, 0.3, 8.3, "host-4")
        + on("host-5", Kind.KILL, 3.3, 7.3),
        hosts=6,
    ),
    # It is then the only host that runs.
    "join": _stood_in(
        11, on(THREE_HOSTS[:2], Kind.KILL, 5.3, 9.3), BY_A_NEWCOMER, hosts=2, join_s=0.2
    ),
    # Each phone has its own process. Those of the guests are numbered next, and are killed.
    "guests_crash": _stood_in(
        8,
        on("host-1", Kind.KILL, 0.6, 6.6)
        + on(("host-2/20", "host-2/21", "host-2/22"), Kind.KILL, 3.3, 3.3),
        options=["--phones=40"],
        hosts=2,
        receivers=20,
    ),
    # The crowd is sized for the loss of one host in three, and two are lost.
    "no_room": _stood_in(
        30,
        on(THREE_HOSTS[:2], Kind.KILL, 0.6, 4.6),
        LEFT_OUT,
        "outcomes absent: down",
        must_not_see=[*CHANGES, UNREPORTED],
        options=NO_HEAD_START,
        fitted=True,
    ),
    # No collector hears it, so another plays its phones on time while it plays them late. Each time
    # slice that one of its receivers gets ends in the midst of a cohort.
    "late_at_home": Schedule(
        6,
        on("host-1", Kind.CUT, -0.5, 6.5, "collector") + on("host-1/*", Kind.STARVE, 1.5, 6.5),
        must_see=[OVERRULED],
        verdict=None,
        options=["--phones=12000", *WIDE_STREAM],
        hosts=2,
        receivers=3,
        alone=True,
        stand_ins=True,
    ),
}
SCHEDULES |= {f"stand_ins_{name}": schedule for name, schedule in STAND_IN_SCHEDULES.items()}
SCHEDULES |= {
    f"{name}_over_tcp": replace(SCHEDULES[name], conditions=WITHOUT_UDP)
    for name in ("hosts", "hosts_cut_one_way", "towers", "first_tier", "brief_cuts_and_pauses")
}
# The rival's plans break the promise under these, if enough of them win.
SCHEDULES["modes_with_long_bursts"] = replace(
    SCHEDULES["modes"], options=["--set=group.far.burst_ms=60"], verdict=None
)
SCHEDULES["kestrel_arena_with_rivals"] = replace(
    SCHEDULES["kestrel_arena"], equal_towers=False, verdict=None
)
