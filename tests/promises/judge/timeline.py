"""The run's schedule and its faults, in run time: seconds since segment 0 began."""

import math
from dataclasses import dataclass

from promises.faults import KILLS, MACHINE, Fault, Kind, Span
from promises.history import History, Started
from promises.run_directory import Settings

NEARBY_S = 6.0
# How long before its air time a tower sends a slot, leaving the spread and any head start aside.
LEAD_S = 2.0
# The most by which a host's clock may be ahead when a block begins on it.
MOST_DOUBT_S = LEAD_S / 4
LARGEST_COHORT = 64


def overlap(one: Span, other: Span) -> bool:
    return one[0] <= other[1] and other[0] <= one[1]


def widened(span: Span, seconds: float) -> Span:
    return span[0] - seconds, span[1] + seconds


@dataclass(frozen=True)
class Timeline:
    settings: Settings
    # On the recorder's clock. It is never too early.
    start: float
    faults: list[Fault]
    # How far the logged times of the faults may be off.
    slack_s: float
    # By how much `start` may be late.
    doubt_s: float = 0.0
    # Those of the whole machine. They are not among `faults`, so a rule must ask for them.
    stalls: tuple[Span, ...] = ()

    @staticmethod
    def of(settings: Settings, history: History, faults: list[Fault], slack_s: float) -> "Timeline":
        best = min(history.of(Started), key=lambda started: started.latest - started.earliest)
        shifted = [fault.shifted(-best.latest) for fault in faults]
        stalls = tuple(fault.span for fault in shifted if fault.target == MACHINE)
        struck = [fault for fault in shifted if fault.target != MACHINE]
        return Timeline(settings, best.latest, struck, slack_s, best.latest - best.earliest, stalls)

    def segment_at(self, seconds: float) -> int:
        """Times beyond the run's end, however far, give the first segment beyond it."""
        return math.floor(min(seconds / self.settings.segment_s, self.settings.segments))

    def air_time(self, segment: int) -> float:
        return segment * self.settings.segment_s

    def block_end(self, segment: int) -> float:
        return self.air_time(segment + 1) + self.settings.spread_s

    @property
    def ahead_s(self) -> float:
        """How long before its place in the frame a slot is sent."""
        return LEAD_S + self.settings.head_start_s

    def deadline(self, segment: int) -> float:
        return self.air_time(segment + 1) + self.settings.deadline_s

    def turn(self, segment: int) -> Span:
        """When a pause makes phones absent from the segment, although its slots all come."""
        end = min(self.deadline(segment), self.block_end(segment + 1))
        return end - min(max(self.settings.deadline_s, 1), self.settings.segment_s), end

    def passage(self, segment: int) -> Span:
        """From when its first slot is due to be sent until a slot that has not come is missing."""
        return self.air_time(segment) - self.ahead_s, self.block_end(segment)

    def last_passage(self, segment: int) -> Span:
        """The same for its last slot."""
        return self.air_time(segment + 1) - self.ahead_s, self.block_end(segment)

    def faults_of(self, role: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.role == role]

    def stalled_s(self, span: Span) -> float:
        return sum(max(0, min(end, span[1]) - max(start, span[0])) for start, end in self.stalls)

    def surely_covers(self, logged: Span, span: Span) -> bool:
        return logged[0] + 2 * self.slack_s <= span[0] and span[1] <= logged[1] - self.slack_s

    def lasted(self, fault: Fault, span: Span) -> bool:
        """Whether a fault surely held all that time, with no other kill in between."""
        kills = (f for f in self.faults if f.node == fault.node and f.kind in KILLS and f != fault)
        end = min([fault.end, *(kill.start for kill in kills if kill.end + 1 > fault.start)])
        return self.surely_covers((fault.start, end), span)

    def describe(self, segment: int) -> str:
        """The segment, with the faults around it."""
        earliest, latest = self.air_time(segment) - NEARBY_S, self.deadline(segment) + 1
        stalls = [Fault(MACHINE, Kind.PAUSE, *stall) for stall in self.stalls]
        nearby = [str(f) for f in stalls + self.faults if f.end > earliest and f.start < latest]
        return f"segment {segment} [{'; '.join(nearby[:6]) or 'no fault nearby'}]"
