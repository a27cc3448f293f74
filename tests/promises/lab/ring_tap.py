"""Looks into a host's shared memory, to see what its receivers can see."""

import contextlib
import os
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from promises.checksum import TRAILER_BYTES
from promises.history import Log, Released, Started, Withheld, from_boot_clock, now
from promises.packets import HEADER_WORDS, RUN_WORD, segments_of

RING = "/memfd:layercast-ring"
LINE_BYTES = 8 * HEADER_WORDS
# After its format, a ring begins with its frames, their slots and the bytes of a packet.
SHAPE = struct.Struct("<4xIII")
FRAME_HEAD = struct.Struct("<IIq")
MISSING = 0
# From a block's opening: in time to have read a small ring, and when any host should be done.
JUST_BEFORE_S = -0.005
WELL_AFTER_S = 0.15


@dataclass(frozen=True)
class Frame:
    # Of its block's clock, in nanoseconds of the boot clock.
    origin: int
    # The slots that its receivers were told to do without.
    given_up: int


def shared_memory(pid: int, name: str) -> Iterator[Path]:
    """Leaves out any that the process has only just made."""
    with contextlib.suppress(OSError):
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(file).startswith(name) and file.stat().st_size:
                    yield file


def frames_in(ring: bytes) -> dict[int, Frame]:
    """By segment, each whose block has a clock.

    The ring ends in its frames. A frame has a line with its segment, its count of final slots and
    its origin, then a byte for each slot, and then the packets. Each of those starts on a line.
    """

    def lines(size: int) -> int:
        return -(-size // LINE_BYTES)

    count, slots, packet_bytes = SHAPE.unpack_from(ring)
    stride = 1 + lines(packet_bytes + TRAILER_BYTES)
    frame_bytes = LINE_BYTES * (1 + lines(slots) + slots * stride)
    frames = {}
    for start in range(len(ring) - count * frame_bytes, len(ring), frame_bytes):
        segment, final, origin = FRAME_HEAD.unpack_from(ring, start)
        missing = ring.count(MISSING, start + LINE_BYTES, start + LINE_BYTES + slots)
        if origin != 0:
            frames[segment] = Frame(origin, missing if final == slots else 0)
    return frames


class RingTap:
    def __init__(self, host: str, pid: int, started: Started, log: Log) -> None:
        self._host = host
        self._pid = pid
        self._run = started.run
        self._log = log

    def look(self) -> list[int] | None:
        """Notes the ring's two newest blocks. Returns the segments of all, if it has a ring."""
        ring = self._read()
        # The clocks are read last, since one may step forwards and then release a block.
        frames, seen = self._frames(), now()
        if not ring:
            return None
        lines = np.frombuffer(ring, np.uint64).reshape(-1, HEADER_WORDS)
        segments = segments_of(lines[lines[:, RUN_WORD] == np.uint64(self._run)])
        released: list[int] = np.unique(segments).tolist()
        for segment in frames.keys() & released[-2:]:
            origin, given_up = from_boot_clock(frames[segment].origin), frames[segment].given_up
            self._log.add(
                Released(seen, self._host, self._run, segment, given_up, origin, self._pid)
            )
        return released

    def look_around(self, segment: int, opening_s: float, timed_by: int) -> None:
        """On either side of that time on the clock of block `timed_by`, if that has begun."""
        if (frame := self._frames().get(timed_by)) is None:
            return
        for offset_s in (JUST_BEFORE_S, WELL_AFTER_S):
            time.sleep(max(0.0, from_boot_clock(frame.origin) + opening_s + offset_s - now()))
            released = self.look()
        if released is not None and max(released, default=-1) < segment:
            self._log.add(Withheld(now(), self._host, self._run, segment))

    def _frames(self) -> dict[int, Frame]:
        return frames_in(ring) if (ring := self._read()) else {}

    def _read(self) -> bytes:
        """Empty if the host has no ring, or has gone."""
        for ring in shared_memory(self._pid, RING):
            with contextlib.suppress(OSError):
                return ring.read_bytes()
        return b""
