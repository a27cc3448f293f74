"""Looks into a host's shared memory, to see what its receivers can see."""

import contextlib
import os
from pathlib import Path

import numpy as np

from promises.history import Log, Released, now
from promises.packets import HEADER_WORDS, RUN_WORD, segments_and_slots

RING = "/memfd:layercast-ring"


def look_into_ring(host: str, pid: int, run: int, log: Log) -> None:
    """Notes the last slot that the ring holds of each of its two newest segments.

    It knows no more of the ring than that each packet starts on a cache line.
    """
    with contextlib.suppress(OSError):
        files = Path(f"/proc/{pid}/fd").iterdir()
        for ring in (file for file in files if os.readlink(file).startswith(RING)):
            lines = np.frombuffer(ring.read_bytes(), np.uint64).reshape(-1, HEADER_WORDS)
            seen = now()
            segments, slots = segments_and_slots(lines[lines[:, RUN_WORD] == np.uint64(run)])
            for segment in np.unique(segments)[-2:].tolist():
                log.add(Released(seen, host, run, segment, int(slots[segments == segment].max())))
