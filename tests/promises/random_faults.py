"""Draws a schedule of faults from a seed."""

import random
from collections import defaultdict
from dataclasses import replace

from promises.faults import CUTS, DISK_LOSSES, KILLS, OPERATOR, Fault, Kind
from promises.lab.lab import STORE_LEADER

COMMON = [Kind.KILL, Kind.WIPE, Kind.REWIND, Kind.PAUSE, *sorted(CUTS), Kind.FULL]
# These need the disk shim. Store members meet them in the schedule `stores_lose_power`.
SHIMMED = [Kind.POWER, Kind.STALL]
KINDS = {
    "store": COMMON,
    "tower": COMMON + SHIMMED + [Kind.NO_UDP],
    "collector": COMMON + SHIMMED,
    "host": COMMON + SHIMMED + [Kind.NO_UDP],
    "receiver": [Kind.KILL, Kind.PAUSE],
}
SHORTEST_S, LONGEST_S = 0.2, 5.0
FIRST_S = 1.0
# What a partial cut parts a host from.
PEERS = [("tower", "host"), ("collector",), ("tower",), ("tower", "collector")]
# How long a node is left alone after a fault.
REST_S = {"store": 8.0, "tower": 4.0, "collector": 1.0, "host": 4.0}


def _careful_rests(fault: Fault) -> dict[str, float]:
    """The towers share one rest, as do the stores, so a tower and a quorum always remain."""
    whose = fault.role if fault.role in ("store", "tower") else fault.node
    return {whose: REST_S[fault.role]}


def _reckless_rests(fault: Fault) -> dict[str, float]:
    """The stores lose their disks one at a time, since no plan can outlive all its copies.

    Empty for the leader, who may be a member that is already struck.
    """
    if fault.target == STORE_LEADER:
        return {}
    if fault.role == "store" and fault.kind in DISK_LOSSES:
        return {fault.node: SHORTEST_S, "a store's disk": REST_S["store"]}
    return {fault.node: SHORTEST_S}


class Dice:
    def __init__(self, seed: int, hosts: int, receivers: int, kinds: set[Kind]) -> None:
        self._random = random.Random(seed)
        self._counts = {"store": 3, "tower": 2, "collector": 3, "host": hosts}
        self._receivers = receivers
        self._kinds = {role: [k for k in own if k in kinds] for role, own in KINDS.items()}

    def draw(self, seconds: float, mean_gap_s: float, reckless: bool = False) -> list[Fault]:
        """All end within `seconds`. Unless reckless, they stay within the limits of promise 3."""
        faults = []
        free_at: dict[str, float] = defaultdict(float)
        start = FIRST_S
        while (start := start + self._random.expovariate(1 / mean_gap_s)) < seconds - LONGEST_S:
            fault = self._one(start)
            rests = _reckless_rests(fault) if reckless else _careful_rests(fault)
            if rests and all(free_at[whose] <= start for whose in rests):
                free_at.update({whose: fault.end + rest_s for whose, rest_s in rests.items()})
                faults.append(fault)
        return faults

    def entangle(self, faults: list[Fault], seconds: float) -> list[Fault]:
        """Adds the operator's death, and to each fault of a host another near one of its edges."""
        operator_dies = self._random.uniform(FIRST_S, seconds - LONGEST_S)
        more = [Fault(OPERATOR, Kind.KILL, operator_dies, operator_dies)]
        for fault in (f for f in faults if f.role == "host" and not f.part):
            start = max(FIRST_S, self._random.choice(fault.span) + self._random.uniform(-1, 1))
            end = min(seconds, start + self._random.choice([0.1, 1.3, 4]))
            # The lab lifts a fault whole, so the second is of another sort.
            kinds = [] if fault.kind in KILLS | {Kind.PAUSE} else [Kind.KILL, Kind.PAUSE]
            kind = self._random.choice(kinds if fault.kind in CUTS else [*kinds, Kind.CUT])
            peers = self._random.choice([(), *PEERS]) if kind is Kind.CUT else ()
            more.append(replace(fault, kind=kind, start=start, end=end, peers=peers))
        return faults + more

    def _one(self, start: float) -> Fault:
        role = self._random.choice([role for role, kinds in self._kinds.items() if kinds])
        kind = self._random.choice(self._kinds[role])
        end = start + self._random.uniform(SHORTEST_S, LONGEST_S)
        if role == "receiver":
            target = f"{self._node('host')}/{self._random.randrange(self._receivers)}"
            return Fault(target, kind, start, start if kind in KILLS else end)
        # A rewind or a full disk must be prepared on a member that is known beforehand.
        if role == "store" and kind not in (Kind.REWIND, Kind.FULL) and self._random.random() < 0.5:
            return Fault(STORE_LEADER, kind, start, end)
        return Fault(self._node(role), kind, start, end)

    def _node(self, role: str) -> str:
        return f"{role}-{self._random.randint(1, self._counts[role])}"
