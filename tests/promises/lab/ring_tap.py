"""Looks into a host's shared memory, to see what its receivers can see."""

import contextlib
import os
import struct
from pathlib import Path

import numpy as np

from promises.history import Log, Released, Started, from_boot_clock, now
from promises.packets import HEADER_WORDS, RUN_WORD, segments_and_slots

RING = "/memfd:layercast-ring"
LINE_BYTES = 8 * HEADER_WORDS
# After its format, a ring begins with its frames, their slots and the bytes of a packet.
SHAPE = struct.Struct("<4xIII")


def clocks_in(ring: bytes) -> dict[int, int]:
    """By segment, the origin of each block that has one, in nanoseconds of the boot clock.

    The ring ends in its frames. A frame has a line of 32 bits for its segment, 32 others and its
    origin, then a byte for each slot, and then the packets. Each of those starts on a line.
    """

    def lines(size: int) -> int:
        return -(-size // LINE_BYTES)

    frames, slots, packet_bytes = SHAPE.unpack_from(ring)
    frame_bytes = LINE_BYTES * (1 + lines(slots) + slots * (1 + lines(packet_bytes)))
    starts = (len(ring) - (1 + frame) * frame_bytes for frame in range(frames))
    heads = (struct.unpack_from("<I4xq", ring, start) for start in starts)
    return {segment: origin for segment, origin in heads if origin != 0}


def look_into_ring(host: str, pid: int, started: Started, log: Log) -> None:
    """Notes the last slot that the ring holds of its two newest blocks, and their clocks."""
    with contextlib.suppress(OSError):
        files = Path(f"/proc/{pid}/fd").iterdir()
        for ring in (file for file in files if os.readlink(file).startswith(RING)):
            if ring.stat().st_size == 0:
                continue  # Its host has only just made it.
            # The clocks are read last, since one may step forwards and then release slots.
            lines = np.frombuffer(ring.read_bytes(), np.uint64).reshape(-1, HEADER_WORDS)
            clocks = clocks_in(ring.read_bytes())
            seen = now()
            packets = lines[lines[:, RUN_WORD] == np.uint64(started.run)]
            segments, slots = segments_and_slots(packets)
            for segment in np.unique(segments)[-2:].tolist():
                slot = int(slots[segments == segment].max())
                if segment in clocks:
                    origin = from_boot_clock(clocks[segment])
                    log.add(Released(seen, host, started.run, segment, slot, origin, pid))
