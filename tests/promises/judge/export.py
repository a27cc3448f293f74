"""Streams `layercast export`, a segment at a time."""

import enum
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import numpy as np
from numpy.typing import NDArray

from promises.run_directory import Settings

COLUMNS = b"segment,phone,group,layer,cause,absent"
BLOCK_BYTES = 1 << 20

Bytes = NDArray[np.uint8]
Mask = NDArray[np.bool_]
Numbers = NDArray[np.int64]


class Cause(enum.IntEnum):
    NONE = 0
    LOSS = 1
    RANK = 2
    FAILED = 3
    MISSED = 4
    FEED = 5
    OFF_AIR = 6
    IN_DOUBT = 7


class Absence(enum.IntEnum):
    PRESENT = 0
    DOWN = 1
    PAUSED = 2
    CUT_OFF = 3
    GONE = 4


@dataclass(frozen=True)
class Outcomes:
    """One segment, by phone."""

    rows: Numbers  # How often the export lists the phone.
    layer: Numbers
    cause: Numbers
    absent: Numbers
    # From 0, the host whose outcome counts. Only a run with stand-ins is asked for it.
    host: Numbers | None = None

    def replaced(self, phones: Mask, others: "Outcomes") -> "Outcomes":
        facts = ("rows", "layer", "cause", "absent")
        return Outcomes(*(np.where(phones, vars(others)[one], vars(self)[one]) for one in facts))

    def describe(self, phone: int) -> str:
        if not self.rows[phone]:
            return "unreported"
        names = Cause(self.cause[phone]).name, Absence(self.absent[phone]).name
        return f"layer {self.layer[phone]}, {', '.join(names).lower()}"


def export(program: Path, directory: Path, settings: Settings) -> Iterator[Outcomes]:
    command = [str(program), "export", str(directory), *(["--hosts"] * settings.stand_ins)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        yield from by_segment(process.stdout, settings.segments, settings.phones)


def by_segment(csv: IO[bytes], segments: int, phones: int) -> Iterator[Outcomes]:
    header = csv.readline()
    if not header.startswith(COLUMNS):
        raise ValueError(f"the export begins with {header!r}")
    has_hosts = header.startswith(COLUMNS + b",host")
    blocks = _blocks(csv, header.count(b",") + 1, has_hosts)
    waiting = np.empty((5 + has_hosts, 0), np.int64)
    for segment in range(segments):
        parts = [waiting]
        while not parts[-1].size or parts[-1][0, -1] <= segment:
            if (block := next(blocks, None)) is None:
                break
            parts.append(block)
        table = np.concatenate(parts, axis=1) if len(parts) > 1 else waiting
        count = int(np.searchsorted(table[0], segment, side="right"))
        if (table[0, :count] != segment).any():
            raise ValueError(f"the export is out of order near segment {segment}")
        (_, phone, *facts), waiting = table[:, :count], table[:, count:]
        columns = np.zeros((len(facts), phones), np.int64)
        columns[:, phone] = facts
        yield Outcomes(np.bincount(phone, minlength=phones), *columns)
    if waiting.size or next(blocks, None) is not None:
        raise ValueError("the export goes on beyond the last segment")


def _blocks(csv: IO[bytes], width: int, has_hosts: bool) -> Iterator[Numbers]:
    """Tables whose rows are the segment, phone, layer, cause, absence and perhaps the host."""
    while block := csv.read(BLOCK_BYTES) + csv.readline():
        text = np.frombuffer(block, np.uint8)
        separators = (text == ord(",")) | (text == ord("\n"))
        if b'"' in block:
            separators &= np.cumsum(text == ord('"')) % 2 == 0
        ends = np.flatnonzero(separators)
        starts = np.insert(ends[:-1] + 1, 0, 0)
        fields = [(text, starts[i::width], ends[i::width]) for i in (0, 1, 3, 4, 5)]
        numbers = [_numbers(*field) for field in fields[:3]]
        causes = _words(*fields[3], [cause.name.lower() for cause in Cause])
        absences = _words(*fields[4], ["", "down", "paused", "cut_off", "gone"])
        table = [*numbers, causes, absences]
        if has_hosts:
            table.append(_numbers(text, starts[6::width] + len("host-"), ends[6::width]) - 1)
        yield np.stack(table)


def _numbers(text: Bytes, starts: Numbers, ends: Numbers) -> Numbers:
    lengths = ends - starts
    values = np.zeros(len(starts), np.int64)
    for place in range(int(lengths.max())):
        digits = text[ends - 1 - place].astype(np.int64) - ord("0")
        values += digits * (place < lengths) * 10**place
    return values


def _words(text: Bytes, starts: Numbers, ends: Numbers, words: list[str]) -> Numbers:
    """Each field's place in `words`, which differ in their length or their first letter."""
    places = np.full((max(map(len, words)) + 1, 256), -1)
    for place, word in enumerate(words):
        places[len(word), ord(word[0]) if word else slice(None)] = place
    found: Numbers = places[ends - starts, text[starts]]
    if (found < 0).any():
        raise ValueError(f"the export has a word that is none of {words}")
    return found
