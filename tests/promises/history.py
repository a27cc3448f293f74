"""What the recorder and the lab saw: one JSON object a line, in the .jsonl files of a directory.

Times are wall-clock seconds. Hosts are counted from 0.
"""

import json
import threading
import time
from collections import defaultdict
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TypeVar

# A delay between the two readings can only lower it, and the lab's must agree with the recorder's.
_EPOCH = max(time.time() - time.monotonic() for _ in range(100))
_BOOT_EPOCH = max(time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) for _ in range(100))
# In place of a byte that no packet had.
UNHEARD = -1
# Towers stand among the writers of reports from this number on.
FIRST_TOWER_WRITER = 0xFFFF0000
# Stands in a report's segment for the record of the incarnation itself.
INCARNATION_RECORD = 0xFFFFFFFF
# Where the numbers of batches, readings of the clock, other marks and that record begin.
SERIES = (0, 0x80000000, 0xC0000000, INCARNATION_RECORD)


def as_bits(first: int, beyond: int) -> tuple[int, int]:
    """The series of a span of reports, and a bit for each of them."""
    series = max(start for start in SERIES if start <= first)
    return series, (1 << beyond - series) - (1 << first - series)


def now() -> float:
    """The wall clock as it stood at this process's start, advanced without steps."""
    return _EPOCH + time.monotonic()


def from_monotonic_clock(nanoseconds: int) -> float:
    return _EPOCH + nanoseconds / 1e9


def from_boot_clock(nanoseconds: int) -> float:
    return _BOOT_EPOCH + nanoseconds / 1e9


@dataclass(frozen=True, slots=True)
class Event:
    at: float
    node: str


@dataclass(frozen=True, slots=True)
class SegmentEvent(Event):
    run: int
    segment: int


@dataclass(frozen=True, slots=True)
class Placed(Event):
    address: str


@dataclass(frozen=True, slots=True)
class Started(Event):
    """By a tower's answer about the time, the run's time 0 lies between these two."""

    run: int
    earliest: float
    latest: float


@dataclass(frozen=True, slots=True)
class Aired(SegmentEvent):
    """A tower sent its first packet of this segment under this plan, ahead of the air."""

    digest: int


@dataclass(frozen=True, slots=True)
class Heard(SegmentEvent):
    """All that came from a tower for one segment."""

    slots: int
    # Slots that had other bytes than an earlier copy, from either tower.
    differing: int
    # For each layer its number, the bytes of video and the seed in its packets, and then each byte
    # of its trailer, or UNHEARD.
    layers: list[list[int]]


@dataclass(frozen=True, slots=True)
class Released(SegmentEvent):
    """A host's receivers could see packets of the segment's block."""

    # The slots that they were told to do without.
    given_up: int
    # When the block's clock on that host read 0.
    origin: float
    # The host's. A restarted one has clocks of its own.
    pid: int


@dataclass(frozen=True, slots=True)
class Withheld(SegmentEvent):
    """They could see none, well after the block's opening on its own clock."""


@dataclass(frozen=True, slots=True)
class Stopped(SegmentEvent):
    """A host's receiver had played some of its phones, and stood still for over the margin."""

    receiver: int


@dataclass(frozen=True, slots=True)
class Committed(SegmentEvent):
    """The first time that a store member showed this plan."""

    digest: int
    shape: int


@dataclass(frozen=True, slots=True)
class Uncommitted(SegmentEvent):
    """A linearizable read, begun after the segment's first packet was sent, found no plan."""


@dataclass(frozen=True, slots=True)
class Outage(Event):
    """No store member answered a linearizable read from `at` to `until`."""

    until: float


@dataclass(frozen=True, slots=True)
class Acknowledged(Event):
    """A collector said that it has synced an incarnation's reports from `first` to `beyond`."""

    run: int
    host: int
    incarnation: int
    first: int
    beyond: int


@dataclass(frozen=True, slots=True)
class Held(Event):
    """All that a collector had: lists of run, host, incarnation, first and beyond."""

    spans: list[list[int]]
    after_the_run: bool


@dataclass(frozen=True, slots=True)
class Died(Event):
    """A node ended although no fault had killed it."""

    status: int


@dataclass(frozen=True, slots=True)
class Admitted(Event):
    """A node answered or believed somebody without the cluster's keys."""

    door: str


_KINDS = {
    kind.__name__: kind
    for kind in (
        Placed,
        Started,
        Aired,
        Heard,
        Released,
        Withheld,
        Stopped,
        Committed,
        Uncommitted,
        Outage,
        Acknowledged,
        Held,
        Died,
        Admitted,
    )
}
SomeEvent = TypeVar("SomeEvent", bound=Event)


class Log:
    """Appends events to a file. Any thread may."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("x", buffering=1)
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        line = json.dumps({"event": type(event).__name__} | asdict(event))
        with self._lock:
            self._file.write(line + "\n")


def parse_event(line: str) -> Event:
    fields = json.loads(line)
    event: Event = _KINDS[fields.pop("event")](**fields)
    return event


class History:
    def __init__(self, events: list[Event]) -> None:
        self._by_kind: dict[type[Event], list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event.at):
            self._by_kind[type(event)].append(event)

    @staticmethod
    def read(directory: Path, run: int) -> "History":
        """Leaves out the events of other runs."""
        events: list[Event] = []
        for path in directory.glob("*.jsonl"):
            with path.open() as file:
                parsed = (parse_event(line) for line in file if line.endswith("\n"))
                events += (event for event in parsed if getattr(event, "run", run) == run)
        return History(events)

    def of(self, kind: type[SomeEvent]) -> list[SomeEvent]:
        """In the order of time."""
        return [event for event in self._by_kind[kind] if isinstance(event, kind)]
