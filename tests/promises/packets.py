"""A packet's header, as far as the checker needs it."""

import struct
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

# The layers below and above, run, segment, the plan's digest, the layer's checksum, and the slot
# with the fields that share its word.
HEADER = struct.Struct("<2xB5xQI4xQ16s8xQ")
HEADER_WORDS = 8
RUN_WORD = 1
SLOTS = 2**24


@dataclass(frozen=True)
class Header:
    layer: int
    run: int
    segment: int
    slot: int
    digest: int
    checksum: bytes

    @staticmethod
    def parse(packet: bytes) -> "Header":
        layers, run, segment, digest, checksum, slot = HEADER.unpack_from(packet)
        return Header(layers % 16 + 1, run, segment, slot % SLOTS, digest, checksum)


def segments_and_slots(headers: NDArray[np.uint64]) -> tuple[NDArray[np.uint64], ...]:
    """Of many headers, each a row of words."""
    return headers[:, 2] % np.uint64(2**32), headers[:, 7] % np.uint64(SLOTS)
