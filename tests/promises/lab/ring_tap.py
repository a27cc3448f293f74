"""Looks into a host's shared memory, to see what its receivers can see."""

import contextlib
import os
from pathlib import Path

import numpy as np

from promises.history import Log, Released, Started, from_boot_clock, now
from promises.packets import HEADER_WORDS, RUN_WORD, segments_and_slots

RING = "/memfd:layercast-ring"
# A word that is a time this near the run's start is taken for a block's origin.
PLAUSIBLE_S = 60.0


def look_into_ring(host: str, pid: int, started: Started, log: Log) -> None:
    """Notes the last slot that the ring holds of each of its two newest blocks, and their clocks.

    It knows no more of the ring than that each packet starts on a cache line, and that each block
    has a line of 32 bits for its segment, 32 others, and its origin on the boot clock.
    """
    with contextlib.suppress(OSError):
        files = Path(f"/proc/{pid}/fd").iterdir()
        for ring in (file for file in files if os.readlink(file).startswith(RING)):
            # The clocks are read last, since one may step forwards and then release slots.
            lines, later = (
                np.frombuffer(ring.read_bytes(), np.uint64).reshape(-1, HEADER_WORDS)
                for _ in range(2)
            )
            seen = now()
            packets = lines[lines[:, RUN_WORD] == np.uint64(started.run)]
            segments, slots = segments_and_slots(packets)
            for segment in np.unique(segments)[-2:].tolist():
                slot = int(slots[segments == segment].max())
                words = later[later[:, 0] % np.uint64(2**32) == segment, 1].view(np.int64)
                for origin in map(from_boot_clock, np.unique(words).tolist()):
                    if abs(origin - started.latest) < PLAUSIBLE_S:
                        log.add(Released(seen, host, started.run, segment, slot, origin, pid))
