"""Draws a schedule of faults from a seed."""

import random
from collections import defaultdict

from promises.faults import CUTS, KILLS, Fault, Kind
from promises.lab.lab import STORE_LEADER

COMMON = [Kind.KILL, Kind.WIPE, Kind.REWIND, Kind.PAUSE, *sorted(CUTS), Kind.FULL]
# etcd makes its system calls itself, so the disk shim cannot reach it.
SHIMMED = [Kind.POWER, Kind.STALL]
KINDS = {
    "store": COMMON,
    "tower": COMMON + SHIMMED,
    "collector": COMMON + SHIMMED,
    "host": COMMON + SHIMMED,
    "receiver": [Kind.KILL, Kind.PAUSE],
}
SHORTEST_S, LONGEST_S = 0.2, 5.0
FIRST_S = 1.0
# After a fault, the same node is left alone for this long. The towers share one rest, and so do
# the stores, so that a tower stays on air and the store keeps its quorum.
REST_S = {"store": 8.0, "tower": 4.0, "collector": 1.0, "host": 4.0}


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
            shared = fault.role in ("store", "tower") and not reckless
            resting = fault.role if shared else fault.node
            if free_at[resting] <= start and not (reckless and fault.target == STORE_LEADER):
                free_at[resting] = fault.end + (SHORTEST_S if reckless else REST_S[fault.role])
                faults.append(fault)
        return faults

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
