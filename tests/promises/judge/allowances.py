"""What the logged faults excuse. Whatever they do not excuse must equal the simulation."""

import enum
import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from promises.faults import CUTS, DISK_LOSSES, HARMLESS, KILLS, Fault, Kind, index_of, role_of
from promises.judge.timeline import LEAD_S, Timeline

TOWERS = ("tower-1", "tower-2")
# A host seals a batch 250 ms after the deadline, and then has to sync it.
SEALING_S = 0.5
# The segment in which a fault ends, and the next. The one after those must be right.
RESUME_SEGMENTS = 2
# For this much longer, a wrong outcome is put down to a slow resumption.
CONVALESCENCE_SEGMENTS = 8
# TCP doubles its wait after each loss, so a link stays silent after a cut for as long again as the
# cut lasted, and for its first wait.
FIRST_RETRY_S = 0.3
# The lead covers a cut of a host, or a cut or pause of the towers, that lasts no longer.
COVERED_S = 1.2

Span = tuple[float, float]


class Excuse(enum.IntFlag):
    LOWER = enum.auto()  # A lower layer, with the cause missed, feed or off_air.
    DOWN = enum.auto()
    PAUSED = enum.auto()
    CUT_OFF = enum.auto()
    UNREPORTED = enum.auto()
    UNPROMISED = enum.auto()  # Past the limits of promise 3.
    # The rest excuse nothing.
    FROZEN = enum.auto()  # The phone cannot have verified any layer in time.
    AWAY = enum.auto()  # What the phone lost must not count against the promised share.
    UNFED = enum.auto()  # The phone must be absent, even if it went on to decode everything.
    NOT_THE_FEED = enum.auto()  # Its host was starved, or no tower sent some of the slots.
    CONVALESCENT = enum.auto()  # A fault ended lately.


@dataclass(frozen=True)
class Grant:
    host: int
    receiver: int | None
    excuse: Excuse


def _isolates(fault: Fault) -> bool:
    """Whether it may have left a host with neither a tower nor a relay."""
    from_relays = not fault.peers or any(role_of(peer) == "host" for peer in fault.peers)
    return fault.kind in CUTS and from_relays and any(map(fault.cuts_from, TOWERS))


def _silences_wholly(fault: Fault) -> bool:
    """Whether no host can hear a tower that it strikes."""
    gagged = fault.kind in (Kind.CUT, Kind.MUTE) and fault.cuts_from("host")
    return gagged or fault.kind in KILLS or fault.kind is Kind.PAUSE


def _excuse_of(fault: Fault) -> Excuse:
    """For a fault on a host. CUT_OFF is granted apart, and for fewer segments."""
    if fault.kind in KILLS:
        return Excuse.LOWER | Excuse.DOWN
    if _isolates(fault) or (fault.kind in CUTS and all(map(fault.cuts_from, TOWERS))):
        return Excuse.LOWER
    return {
        Kind.PAUSE: Excuse.LOWER | Excuse.PAUSED,
        Kind.STARVE: Excuse.LOWER | Excuse.UNPROMISED | Excuse.NOT_THE_FEED,
    }.get(fault.kind, Excuse(0))


class Allowances:
    def __init__(self, timeline: Timeline, outages: list[Span]) -> None:
        """`outages` are those of the store that faults explain."""
        self._timeline = timeline
        self._outages = outages
        self._grants: dict[int, list[Grant]] = defaultdict(list)
        first, second = (self._silences(tower) for tower in TOWERS)
        # The segments in which no tower need have been on air.
        self.off_air = first & second
        for fault in timeline.faults_of("host"):
            if fault.kind in CUTS and self._is_covered(fault):
                continue
            self._grant_for(fault)
            if _isolates(fault):
                self._grant_cut_off(fault)

    def excuses(self, segment: int) -> NDArray[np.uint16]:
        """Each phone's Excuse."""
        settings = self._timeline.settings
        everyone = Excuse.LOWER | Excuse.UNPROMISED if segment in self.off_air else 0
        if all(self._surely_unsent(tower, segment) for tower in TOWERS):
            everyone |= Excuse.NOT_THE_FEED
        excuses = np.full(settings.phones, everyone, np.uint16)
        for grant in self._grants.get(segment, []):
            excuses[settings.phones_of(grant.host, grant.receiver)] |= np.uint16(grant.excuse)
        return excuses

    def _is_covered(self, fault: Fault) -> bool:
        return fault.end - fault.start <= COVERED_S

    def _first_unsent(self, fault: Fault) -> int:
        """The first segment that had not wholly come when the fault stopped the feed."""
        return self._timeline.segment_at(fault.start + COVERED_S - self._timeline.slack_s)

    def _resumed(self, seconds: float) -> int:
        """The first segment that must be right after a fault that ended then."""
        return self._timeline.segment_at(seconds + self._timeline.slack_s) + RESUME_SEGMENTS

    def _silences(self, tower: str) -> set[int]:
        timeline = self._timeline
        silent: set[int] = set()
        planless = list(self._outages)
        for fault in timeline.faults:
            if fault.node != tower or fault.kind in HARMLESS:
                continue
            if fault.kind in CUTS | {Kind.PAUSE} and self._is_covered(fault):
                continue
            if fault.kind in CUTS and fault.cuts_from("store"):
                planless.append((fault.start, fault.end))
            if fault.kind not in CUTS or fault.cuts_from("host"):
                # It cannot make up for the plans that it missed until the store is back.
                end = max([fault.end, *(b for a, b in self._outages if a - 1 < fault.end < b)])
                silent.update(range(self._first_unsent(fault), self._resumed(end)))
        # The newest plan may still have been in the making.
        planned_s = timeline.air_time(timeline.settings.plan_ahead - 1)
        for start, end in planless:
            if end - start > planned_s:
                silent.update(range(timeline.segment_at(start + planned_s), self._resumed(end)))
        return silent

    def _grant_for(self, fault: Fault) -> None:
        excuse = _excuse_of(fault)
        if not excuse:
            return
        if fault.kind in DISK_LOSSES or math.isinf(fault.end):
            excuse |= Excuse.UNREPORTED
        timeline = self._timeline
        sealing_s = 0 if fault.spares_the_node else SEALING_S
        open_s = timeline.settings.deadline_s + sealing_s + timeline.slack_s
        first = timeline.segment_at(self._first_effect(fault) - open_s)
        if fault.kind in CUTS:
            first = self._first_unsent(fault)
        beyond = self._resumed(fault.end)
        if fault.kind in KILLS | CUTS and not fault.spares_the_node:
            # With no tower on air, it may find nobody to learn the run from.
            while not self.off_air.isdisjoint(range(beyond - RESUME_SEGMENTS, beyond)):
                beyond += 1
        self._grant(fault, range(first, beyond), excuse)
        self._grant(fault, range(beyond, beyond + CONVALESCENCE_SEGMENTS), Excuse.CONVALESCENT)
        for segment in range(first, beyond):
            self._grant(fault, range(segment, segment + 1), self._certainty_of(fault, segment))

    def _grant_cut_off(self, cut: Fault) -> None:
        """Where the cut itself can have kept slots from the host that others heard."""
        timeline = self._timeline
        first = self._first_unsent(cut)
        mended = cut.end + (cut.end - cut.start) + FIRST_RETRY_S + timeline.slack_s
        for segment in range(first, min(timeline.segment_at(mended), self._resumed(cut.end))):
            if not all(self._surely_unheard(tower, segment) for tower in TOWERS):
                self._grant(cut, range(segment, segment + 1), Excuse.CUT_OFF)

    def _surely_unheard(self, tower: str, segment: int) -> bool:
        timeline = self._timeline
        span = timeline.air_time(segment) - LEAD_S, timeline.block_end(segment)
        faults = (fault for fault in timeline.faults if fault.node == tower)
        return any(_silences_wholly(fault) and timeline.lasted(fault, *span) for fault in faults)

    def _surely_unsent(self, tower: str, segment: int) -> bool:
        """Whether the tower was dead, stopped or cut off from all for some slot's whole lead."""
        timeline = self._timeline
        first = timeline.air_time(segment) - LEAD_S, timeline.air_time(segment)
        last = timeline.air_time(segment + 1) - LEAD_S, timeline.block_end(segment)
        return any(
            timeline.lasted(fault, *span)
            for fault in timeline.faults
            if fault.node == tower and _silences_wholly(fault) and not fault.peers
            for span in (first, last)
        )

    def _certainty_of(self, fault: Fault, segment: int) -> Excuse:
        """What must hold for the segment."""
        timeline = self._timeline
        start, deadline = timeline.air_time(segment), timeline.deadline(segment)
        if fault.kind is Kind.PAUSE and timeline.lasted(fault, start, deadline):
            return Excuse.AWAY if fault.part == "host" else Excuse.AWAY | Excuse.FROZEN
        proven = timeline.lasted(fault, fault.end - LEAD_S, fault.end - timeline.slack_s)
        if fault.kind not in CUTS or fault.peers or not proven or segment in self.off_air:
            return Excuse(0)
        # Absence may not depend on the decode, so it holds wherever the block's last slot cannot
        # have come. But a stream can go on to a host that is only mute.
        last_sent = timeline.air_time(segment + 1) - LEAD_S
        unfed = timeline.lasted(fault, last_sent, timeline.block_end(segment))
        return Excuse.AWAY | Excuse.UNFED if unfed and fault.kind is not Kind.MUTE else Excuse.AWAY

    def _first_effect(self, fault: Fault) -> float:
        """A kill also takes the batches that an earlier fault had kept from being saved."""
        if fault.kind not in KILLS or fault.spares_the_node:
            return fault.start
        delays = {Kind.FULL, Kind.STALL, Kind.PAUSE}
        if fault.kind in DISK_LOSSES:
            delays |= CUTS
        hindrances = [
            other
            for other in self._timeline.faults
            if (other.node == fault.node and other.kind in delays)
            or (other.role == "collector" and fault.kind in DISK_LOSSES and other.kind in KILLS)
        ]
        return min([fault.start, *(f.start for f in hindrances if f.end + 1 > fault.start)])

    def _grant(self, fault: Fault, segments: range, excuse: Excuse) -> None:
        for segment in segments:
            self._grants[segment].append(Grant(index_of(fault.node), fault.receiver, excuse))
