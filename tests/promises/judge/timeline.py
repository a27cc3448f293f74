"""The run's schedule and its faults, in run time: seconds since segment 0 began."""

import math
from dataclasses import dataclass

from promises.faults import KILLS, Fault
from promises.history import Aired, History
from promises.run_directory import Settings

NEARBY_S = 6.0


@dataclass(frozen=True)
class Timeline:
    settings: Settings
    # On the recorder's clock. No packet arrives before it is sent, so this is never too early.
    start: float
    faults: list[Fault]
    # How far the logged times of the faults may be off.
    slack_s: float

    @staticmethod
    def of(settings: Settings, history: History, faults: list[Fault], slack_s: float) -> "Timeline":
        start = min(aired.at - aired.segment * settings.segment_s for aired in history.of(Aired))
        return Timeline(settings, start, [fault.shifted(-start) for fault in faults], slack_s)

    def segment_at(self, seconds: float) -> int:
        """Times beyond the run's end, however far, give the first segment beyond it."""
        return math.floor(min(seconds / self.settings.segment_s, self.settings.segments))

    def air_time(self, segment: int) -> float:
        return segment * self.settings.segment_s

    def deadline(self, segment: int) -> float:
        return self.air_time(segment + 1) + self.settings.deadline_s

    def faults_of(self, role: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.role == role]

    def lasted(self, fault: Fault, since: float, until: float) -> bool:
        """Whether a fault surely held all that time, with no other kill in between."""
        kills = (f for f in self.faults if f.node == fault.node and f.kind in KILLS and f != fault)
        end = min([fault.end, *(kill.start for kill in kills if kill.end + 1 > fault.start)])
        return fault.start + 2 * self.slack_s <= since and until <= end - self.slack_s

    def describe(self, segment: int) -> str:
        """The segment, with the faults around it."""
        earliest, latest = self.air_time(segment) - NEARBY_S, self.deadline(segment) + 1
        nearby = [str(f) for f in self.faults if f.end > earliest and f.start < latest]
        return f"segment {segment} [{'; '.join(nearby[:6]) or 'no fault nearby'}]"
