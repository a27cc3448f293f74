"""The verdict once more, from the hosts' stored batches and the log of faults alone.

The product must infer from evidence who was away. The lab knows, so it needs no rule of absence.
It cannot place a fault's edges exactly, so it counts twice: with each segment at an edge as a miss
unless a batch says otherwise, and with those misses left out. The export is then held against it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from promises.faults import MACHINE, Fault, Kind, index_of, role_of
from promises.judge.export import Absence, Cause, Mask, Numbers, Outcomes
from promises.judge.findings import Findings, Rule
from promises.judge.stand_in_rules import longest_out
from promises.judge.timeline import LEAD_S, overlap, widened
from promises.run_directory import Batch, Settings, seats_at

# The lab learns the run time only from what the operator prints.
SLACK_S = 0.25
# After its deadline, a batch has left the host by then.
REPORTING_S = 1.0
UNTOUCHED = "outcomes held to the simulation"


@dataclass(frozen=True)
class Struck:
    """The phones that faults struck in one segment. Each of these includes the next."""

    touched: Mask
    maybe_away: Mask
    surely_away: Mask


class Recount:
    """Of a scenario whose groups are wholly covered."""

    def __init__(self, settings: Settings, faults: list[Fault], findings: Findings) -> None:
        """`faults` are in run time."""
        self._settings = settings
        self._faults = [f for f in faults if f.role in ("host", MACHINE)]
        self._findings = findings
        self._hosts = settings.hosts_of(np.arange(settings.phones))
        self._seats = [np.flatnonzero(self._hosts == host) for host in range(settings.hosts)]
        self._counts: dict[str, Counter[str]] = defaultdict(Counter)
        # By phone: the segments in a row that were unlike the simulation.
        self._out_for = np.zeros(settings.phones, np.int64)

    def add(
        self, segment: int, batches: list[Batch], exported: Outcomes, simulated: Outcomes
    ) -> None:
        struck, layers = self._struck_in(segment), self._layers(batches)
        for group in self._settings.groups:
            reached = layers[group.phones] >= group.target_layer
            self._counts[group.name].update(
                reached=int(reached.sum()),
                fewest_misses=int((~reached & ~struck.maybe_away[group.phones]).sum()),
                most_misses=int((~reached & ~struck.surely_away[group.phones]).sum()),
            )
        if len({plan for batch in batches for plan in batch.plans_heard}) > 1:
            self._findings.violate(Rule.ONE_PLAN, f"hosts heard two plans of segment {segment}")

        absent = exported.absent != Absence.PRESENT
        differs = absent | (exported.layer != simulated.layer) | (exported.cause != simulated.cause)
        # A zone's own tower feeds it for a while.
        fed = np.isin(self._hosts, [batch.host for batch in batches if not batch.lacked_slots])
        is_blamed = differs & ~absent & ~fed & (exported.cause != Cause.IN_DOUBT)
        self._out_for = (self._out_for + 1) * (differs & self._settings.stand_ins)
        for rule, what, phones in (
            (Rule.COUNTED_ONCE, "is not listed once", exported.rows != 1),
            (Rule.COUNTED_ONCE, "has a layer that no batch has", exported.layer > layers),
            (Rule.ISOLATION, "differs from the simulation", differs & ~struck.touched),
            (Rule.ABSENCE, "was there", absent & ~struck.maybe_away),
            (Rule.ABSENCE, "was away", is_blamed & struck.surely_away),
            (Rule.RECOVERY, "has no stand-in", self._out_for > longest_out(self._settings)),
        ):
            for host in np.unique(self._hosts[phones]).tolist():
                phone = int(np.argmax(phones & (self._hosts == host)))
                where = f"phone {phone} of host-{host + 1} in segment {segment}"
                self._findings.violate(rule, f"{where} {what}: {exported.describe(phone)}")
        self._findings.figures["outcomes scheduled"] += self._settings.phones
        self._findings.figures[UNTOUCHED] += int((~struck.touched).sum())

    def verdict(self) -> str | None:
        """None if it hangs on the edges."""
        low, high = self._least_share("most_misses"), self._least_share("fewest_misses")
        for bound, share in (("most", low), ("least", high)):
            figure = f"misses in a million of the worst group, at {bound}"
            self._findings.figures[figure] = round(1e6 * (1 - share))
        if low >= self._settings.promise:
            return "kept"
        return "broken" if high < self._settings.promise else None

    def _least_share(self, misses: str) -> float:
        return min(c["reached"] / (c["reached"] + c[misses]) for c in self._counts.values())

    def _layers(self, batches: Iterable[Batch]) -> Numbers:
        layers = np.zeros(self._settings.phones, np.int64)
        for batch in batches:
            seats = self._seats[batch.host]
            layers[seats] = np.maximum(layers[seats], batch.layers)
            for guests in batch.guests:
                phones = self._seats[guests.home]
                phones = phones[seats_at(guests.places, len(phones))]
                layers[phones] = np.maximum(layers[phones], guests.layers)
        return layers

    def _struck_in(self, segment: int) -> Struck:
        settings = self._settings
        frame_end = (segment + 1) * settings.segment_s
        last_slot = frame_end - LEAD_S, frame_end + settings.spread_s
        turn = frame_end, frame_end + settings.deadline_s
        whole_way = widened((last_slot[0] - settings.segment_s, turn[1] + REPORTING_S), SLACK_S)
        unfed, maybe, surely = np.zeros((3, settings.hosts), bool)
        for fault in (f for f in self._faults if overlap(f.span, whole_way)):
            if fault.role == MACHINE:
                maybe[:] = True
            elif fault.kind is Kind.CUT and "collector" not in map(role_of, fault.peers):
                unfed[index_of(fault.node)] = True
            else:
                maybe[index_of(fault.node)] = True
                start, end = widened(last_slot if fault.kind is Kind.CUT else turn, SLACK_S)
                surely[index_of(fault.node)] |= fault.start < start and end < fault.end
        return Struck(*(hosts[self._hosts] for hosts in (unfed | maybe, maybe, surely & ~unfed)))
