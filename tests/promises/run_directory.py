"""Reads what `run` or `simulate` left in its --out, and a collector's disk."""

import contextlib
import functools
import json
import math
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import zstandard
from numpy.typing import NDArray

from promises.history import FIRST_TOWER_WRITER
from promises.plans import Plan
from promises.schema import message

CAUSES = 7
STORED_LAYERS = 17
# A report begins with a checksum, a format, and whether the rest is compressed.
FIRST_MARK = 0xC0000000
ENVELOPE_BYTES = 10
# Of 2 to the power of 32.
GOLDEN_SECTION = 0x9E3779B9


@dataclass(frozen=True)
class Group:
    name: str
    phones: slice
    target_layer: int
    coverage: float
    layers_before: int  # Those of the plan that come before its stream.


class Settings:
    def __init__(self, text: str) -> None:
        settings = json.loads(text)
        scenario = settings["scenario"]
        self.run: int = settings["id"]
        self.hosts: int = settings["hosts"]
        self._cards: list[int] | None = settings.get("cards")
        self.receivers_per_host: int = settings["receivers_per_host"]
        self.stand_ins: bool = settings.get("stand_ins", False)
        self.seed: int = scenario["seed"]
        self.segments: int = scenario["segments"]
        self.segment_s: float = scenario["segment_ms"] / 1000
        self.deadline_s: float = scenario["deadline_ms"] / 1000
        self.spread_s: float = scenario.get("spread_ms", 0) / 1000
        self.margin_s = self.deadline_s - self.spread_s
        # Phones take turns for a whole frame, so under a short deadline all comes this much sooner.
        self.head_start_s = max(0.0, self.segment_s - self.deadline_s)
        # A heavy crowd's blocks open this much sooner still. The feed does not move for that.
        self.extra_head_start_s: float = settings.get("extra_head_start_ms", 0) / 1000
        self.budget: int = scenario["budget"]
        self.promise: float = scenario["promise"]
        self.plan_ahead: int = scenario["plan_ahead"]
        self.corrupts = any(group.get("corrupt") for group in scenario["group"])
        self.renditions: bool = scenario.get("video", {}).get("renditions", False)
        self._files = scenario.get("video", {}).get("files")
        layers = 0
        before: dict[str | None, int] = {None: 0}
        for stream in scenario.get("stream", []):
            before[stream["name"]] = layers
            layers += len(stream["sizes"][0])
        self.moves: list[dict[str, Any]] = scenario.get("move", [])
        self.phones = 0
        self.groups: list[Group] = []
        for group in scenario["group"]:
            phones = slice(self.phones, self.phones + group["phones"])
            row = group["name"], phones, group["target_layer"], group["coverage"]
            self.groups.append(Group(*row, before[group.get("watches")]))
            self.phones = phones.stop

    def home_of(self, phone: int) -> Group:
        return next(group for group in self.groups if phone < group.phones.stop)

    def opening_s(self, segment: int) -> float:
        """The run time from which receivers may have the segment's block."""
        return (segment + 1) * self.segment_s - self.head_start_s - self.extra_head_start_s

    def hosts_of(self, phones: NDArray[np.int64]) -> NDArray[np.int64]:
        takers = np.repeat(np.arange(self.hosts), self._cards or 1)
        return np.asarray(takers[phones % len(takers)], np.int64)

    def phones_of(self, host: int, receiver: int | None = None) -> slice | NDArray[np.int64]:
        """Phones are dealt like cards over the hosts, and a host's over its receivers.

        A host that joined later has none, and nor has a receiver of guests.
        """
        if host >= self.hosts or (receiver or 0) >= self.receivers_per_host:
            return slice(0)
        if self._cards:
            rounds = np.arange(sum(self._cards[:host]), self.phones, sum(self._cards))
            dealt = np.add.outer(rounds, np.arange(self._cards[host])).ravel()
            seats = dealt[dealt < self.phones]
            return seats if receiver is None else seats[receiver :: self.receivers_per_host]
        if receiver is None:
            return slice(host, None, self.hosts)
        return slice(receiver * self.hosts + host, None, self.hosts * self.receivers_per_host)

    def guests_of(self, home: int, places: NDArray[np.int64]) -> NDArray[np.int64]:
        """The phones at those places of their home's order of handing over."""
        own = self.phones_of(home)
        phones = np.arange(*own.indices(self.phones)) if isinstance(own, slice) else own
        return phones[seats_at(places, len(phones))]

    def source_file(self, segment: int, layer: int) -> Path | None:
        """None if the video is synthetic."""
        if self._files is None:
            return None
        row = segment % len(self._files["sizes"])
        pattern: str = self._files["pattern"]
        return Path(pattern.replace("{segment}", str(row)).replace("{layer}", str(layer)))


def seats_at(places: NDArray[np.int64], seats: int) -> NDArray[np.int64]:
    """Seats are handed over in steps of their golden section, or the next that reaches them all."""
    step = seats * GOLDEN_SECTION >> 32
    while math.gcd(step, seats) > 1:
        step += 1
    return places * step % max(seats, 1)


def _members(stored: Any) -> NDArray[np.int64]:
    """Of a set that is stored as the lengths of the runs outside and inside it, in turn."""
    runs = np.array(stored.runs, np.int64)
    return np.flatnonzero(np.repeat(np.arange(len(runs)) % 2, runs))


def _layers_and_causes(stored: bytes) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    codes = np.frombuffer(stored, np.uint8).astype(np.int64)
    is_early = codes < CAUSES * STORED_LAYERS
    layers = np.where(is_early, codes // CAUSES, codes % STORED_LAYERS)
    return layers, np.where(is_early, codes % CAUSES, codes // STORED_LAYERS)


def _opened(name: str, report: bytes) -> Any:
    content = report[ENVELOPE_BYTES:]
    if report[ENVELOPE_BYTES - 1]:
        content = zstandard.ZstdDecompressor().decompress(content)
    return message(name).FromString(content)


@dataclass(frozen=True)
class Guests:
    """The phones of one other host that a batch reports."""

    home: int
    # These four are by guest.
    places: NDArray[np.int64]
    layers: NDArray[np.int64]
    causes: NDArray[np.int64]
    crashed: NDArray[np.bool_]

    @staticmethod
    def unseal(sealed: Any) -> "Guests":
        places = _members(sealed.places)
        crashed = np.isin(places, _members(sealed.crashed_places))
        return Guests(sealed.home, places, *_layers_and_causes(sealed.outcomes), crashed)


@dataclass(frozen=True)
class Batch:
    host: int
    incarnation: int
    # By seat.
    layers: NDArray[np.int64]
    absent: NDArray[np.bool_]
    plans_heard: list[int]
    lacked_slots: bool
    # Some slot came so late that it left the phones less than a frame's time.
    overdue: bool
    # It stands in for a batch that its host did not live to seal.
    is_draft: bool = False
    # Its process began in the past, so it counts only if its host has no other.
    stands_for_a_gap: bool = False
    # By seat: the numbers of the causes, and whether its receiver crashed.
    causes: NDArray[np.int64] | int = 0
    crashed: NDArray[np.bool_] | bool = False
    # By seat: its host had no time for it, and never began it.
    unplayed: NDArray[np.bool_] | bool = False
    # Its host says that it was away while slots were on their way.
    claims_an_excuse: bool = False
    # Or that it may have been cut off together with the collectors that it still heard.
    claims_a_zone: bool = False
    # When it was sealed, no other clock had confirmed that it was on time.
    unconfirmed: bool = False
    guests: tuple[Guests, ...] = ()
    # By seat: its host began it and was late, whichever cause it has.
    late: NDArray[np.bool_] | bool = False

    @staticmethod
    def unseal(host: int, incarnation: int, report: bytes) -> "Batch":
        return Batch.of(host, incarnation, _opened("SealedBatch", report))

    @staticmethod
    def of(host: int, incarnation: int, sealed: Any) -> "Batch":
        layers, causes = _layers_and_causes(sealed.outcomes)
        absent = np.frombuffer(sealed.absences or bytes(len(layers)), np.uint8) != 0
        lacked_slots = bool(sealed.missing_slots.runs)
        plans = list(sealed.plans_heard)
        flags = sealed.overdue, sealed.is_draft, sealed.stands_for_a_gap
        crashed, unplayed, late = np.zeros((3, len(layers)), np.bool_)
        crashed[_members(sealed.crashed_seats)] = True
        unplayed[seats_at(_members(sealed.unplayed_places), len(layers))] = True
        late[_members(sealed.late_seats)] = True
        guests = tuple(map(Guests.unseal, sealed.guests))
        seats = causes, crashed, unplayed
        own = Batch(host, incarnation, layers, absent, plans, lacked_slots, *flags, *seats)
        excuse, zone = bool(sealed.excuse), bool(sealed.silent_collectors)
        own = replace(own, claims_an_excuse=excuse, claims_a_zone=zone, guests=guests)
        return replace(own, unconfirmed=sealed.HasField("unconfirmed"), late=late)


def _unsigned(number: int) -> int:
    return number % 2**64


class RunDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.settings = Settings((path / "run.json").read_text())
        self._outcomes = sqlite3.connect(path / "outcomes.db")
        self._plans = sqlite3.connect(path / "plans.db")

    def plan(self, segment: int) -> Plan:
        query = "SELECT bytes FROM plans WHERE segment = ?"
        return Plan.parse(self._plans.execute(query, [segment]).fetchone()[0])

    def has_plan(self, segment: int) -> bool:
        query = "SELECT 1 FROM plans WHERE segment = ?"
        return self._plans.execute(query, [segment]).fetchone() is not None

    def batches(self, segment: int) -> list[Batch]:
        return [Batch.unseal(*report) for report in self._reports(segment)]

    def previews(self, segment: int) -> list[Batch]:
        """Those that were not withdrawn. Each is a report of its own, under its writer's id."""
        return [
            Batch.of(host, writer, mark.preview)
            for host, writer, mark in self._marks(segment, segment)
            if mark.HasField("preview") and (host, writer, segment) not in self._taken_back
        ]

    @functools.cached_property
    def _taken_back(self) -> set[tuple[int, int, int]]:
        """Each host, writer and segment whose clock, by a later mark, had stood still."""
        return {
            (host, mark.of, segment)
            for host, _, mark in self._marks(0, FIRST_MARK)
            for segment in range(mark.frozen_begin, min(mark.frozen_end, self.settings.segments))
        }

    def _marks(self, first: int, last: int) -> Iterator[tuple[int, int, Any]]:
        for host, writer, report in self._reports(FIRST_MARK + first, FIRST_MARK + last):
            yield host, writer, _opened("SealedIncarnation", report).mark

    def _reports(self, first: int, last: int | None = None) -> list[tuple[int, int, bytes]]:
        """Those of hosts, each with its host and incarnation."""
        rows = self._outcomes.execute(
            "SELECT host, incarnation, bytes FROM runs CROSS JOIN reports "
            "ON reports.run = runs.number CROSS JOIN writers ON writers.number = writer "
            "WHERE segment BETWEEN ? AND ? AND host < ?",
            [first, last or first, FIRST_TOWER_WRITER],
        )
        return [(host, _unsigned(start), report) for host, start, report in rows]


def reports_on_disk(data: Path) -> list[list[int]]:
    """The spans of a Held event, read from a copy of a dead collector's data directory."""
    spans: list[list[int]] = []
    with tempfile.TemporaryDirectory() as copy:
        for file in data.glob("reports.db*"):
            shutil.copy(file, copy)
        database = sqlite3.connect(Path(copy, "reports.db"))
        # An unreadable file holds nothing.
        with contextlib.closing(database), contextlib.suppress(sqlite3.DatabaseError):
            for run, host, incarnation, segment in database.execute(
                "SELECT id, host, incarnation, segment FROM reports "
                "JOIN runs ON reports.run = runs.number JOIN writers ON writers.number = writer "
                "ORDER BY writer, segment"
            ):
                writer = [_unsigned(run), host, _unsigned(incarnation)]
                if spans and spans[-1][:3] == writer and spans[-1][4] == segment:
                    spans[-1][4] += 1
                else:
                    spans.append([*writer, segment, segment + 1])
    return spans
