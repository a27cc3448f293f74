"""The match in each size, and its faults. Times are seconds of run time."""

import math
import random
from dataclasses import dataclass, replace
from pathlib import Path

from promises.faults import Fault, Kind, index_of, role_of
from promises.judge.links import COLLECTORS, FIRST_TIER, STORES, TOWERS
from promises.schedules import CROWD, KESTREL

ZONES = 3
CUT_ZONE = 1
UNFED_ZONE = 2
MOVED_TOWER = "tower-1"
TOWER_AWAY_S = 2
# Hosts that are lost together. In one instant, their processes' ends would take the others' cores.
LOST_WITHIN_S = 3


@dataclass(frozen=True)
class Match:
    scenario: Path
    settings: tuple[str, ...]
    segments: int
    # The crowd, as a share of the one that `run` says would fit.
    load: float
    hosts: int
    # So many of them never start, are lost for good, and are lost and replaced.
    dead: int
    lost: int
    replaced: int
    losses_until_s: float
    replaced_after_s: float
    # From half-time, and for longer than the zone's tower has plans.
    cut_s: float
    failing_feed_s: float
    # In place of `load`.
    phones: int | None = None
    # The budget, as a multiple of the smallest.
    budget_factor: float | None = None
    # Otherwise half of them are slow.
    equal_hosts: bool = False
    receivers_per_host: int = 1
    # A cut takes so long to spread, and again to heal.
    cut_edge_s: float = 0
    # Then the verdict may need no excuse. Otherwise it rests on absences.
    stand_ins: bool = False

    @property
    def host_names(self) -> list[str]:
        return [f"host-{number + 1}" for number in range(self.hosts)]

    @property
    def dead_hosts(self) -> list[str]:
        return sorted(self._victims()[: self.dead], key=index_of)

    def faults(self, failing_feed: bool) -> list[Fault]:
        """A node that loses its disk loses its machine, and any successor has another address."""
        everybody = [*STORES, *TOWERS, *COLLECTORS, *self.host_names]
        moved_s = 0.8 * self.segments
        faults = [
            *self._losses(),
            *_cut(everybody, CUT_ZONE, self.segments / 2 + 0.3, self.cut_s),
            Fault(MOVED_TOWER, Kind.WIPE, moved_s, moved_s + TOWER_AWAY_S),
        ]
        if failing_feed:
            feed = [*TOWERS, *self.host_names]
            faults += _cut(feed, UNFED_ZONE, self.losses_until_s / 3, self.failing_feed_s)
        return faults

    def _victims(self) -> list[str]:
        """Every third is a relay of the first tier, until half of those are taken."""
        others = random.Random(self.hosts).sample(
            self.host_names[FIRST_TIER:], self.dead + self.lost + self.replaced
        )
        for place, relay in enumerate(self.host_names[: FIRST_TIER // 2]):
            others.insert(max(self.dead - 1, 0) + 3 * place, relay)
        return others[: self.dead + self.lost + self.replaced]

    def _losses(self) -> list[Fault]:
        victims = self._victims()[self.dead :]
        replaced = victims[:: len(victims) // max(self.replaced, 1)][: self.replaced]
        faults = []
        for turn, host in enumerate(victims):
            start = self.losses_until_s * (turn + 1) / len(victims)
            end = start + self.replaced_after_s if host in replaced else math.inf
            faults.append(Fault(host, Kind.NOTICE if turn % 2 else Kind.WIPE, start, end))
        return faults


class ManyHosts(Match):
    """The faults of the trial on 1,000 machines. See journal/measurements/many-hosts-0.7.md."""

    def faults(self, failing_feed: bool) -> list[Fault]:
        """The cut begins after a fifth of the run, and is whole for `cut_s`."""
        if failing_feed:
            raise SystemExit("this size has no failing feed")
        everybody = [*STORES, *TOWERS, *COLLECTORS, *self.host_names]
        faults = _cut(everybody, CUT_ZONE, self.segments / 5, self.cut_s + 2 * self.cut_edge_s)
        others = random.Random(self.hosts).sample(self.host_names[FIRST_TIER:], self.lost - 1)
        for turn, host in enumerate([*others, self.host_names[0]]):
            start = self.losses_until_s - LOST_WITHIN_S * turn / self.lost
            faults.append(Fault(host, Kind.WIPE, start, math.inf))
        return faults


def many_hosts(hosts: int, segments: int = 600) -> Match:
    """Each phone is a process. `run` accepts about nine such hosts for each of their cores."""
    receivers = 40
    return ManyHosts(
        KESTREL,
        (),
        segments=segments,
        load=0,
        phones=receivers * hosts,
        receivers_per_host=receivers,
        budget_factor=1,
        hosts=hosts,
        equal_hosts=True,
        dead=0,
        lost=math.ceil(hosts / 10),
        replaced=0,
        losses_until_s=0.85 * segments,
        replaced_after_s=0,
        cut_s=60,
        cut_edge_s=30,
        failing_feed_s=0,
    )


def _cut(nodes: list[str], zone: int, start: float, length: float) -> list[Fault]:
    """Between those of them that are in the zone, and the rest."""
    outside = tuple(node for node in nodes if index_of(node) % ZONES != zone)
    return [Fault(n, Kind.CUT, start, start + length, outside) for n in nodes if n not in outside]


def is_slow(node: str) -> bool:
    return role_of(node) == "host" and index_of(node) % 2 == 1


FULL = Match(
    KESTREL,
    ("spread_ms=750", "budget=1200"),
    segments=300,
    load=0.5,
    hosts=200,
    dead=10,
    lost=20,
    replaced=5,
    losses_until_s=283,
    replaced_after_s=40,
    cut_s=20,
    failing_feed_s=30,
)
# In a short run on few hosts, the segments in doubt around the losses are over 1% of all.
SIZES = {
    "whole": replace(
        FULL,
        scenario=KESTREL.with_name("full-match.toml"),
        settings=(),
        segments=5400,
        phones=40_000,
        budget_factor=1.005,
        hosts=20,
        equal_hosts=True,
        dead=0,
        lost=2,
        replaced=0,
        losses_until_s=3600,
        stand_ins=True,
    ),
    "many": many_hosts(144),
    "full": FULL,
    "medium": replace(
        FULL,
        settings=(*FULL.settings, "promise=0.98"),
        segments=120,
        hosts=70,
        dead=4,
        lost=8,
        replaced=2,
        losses_until_s=103,
    ),
    "small": Match(
        CROWD,
        ("promise=0.95",),
        segments=48,
        load=0.1,
        hosts=24,
        dead=2,
        lost=4,
        replaced=2,
        losses_until_s=5,
        replaced_after_s=16,
        cut_s=10,
        failing_feed_s=20,
    ),
}
