"""A packet's header, as far as the checker needs it."""

import struct
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

# The layers below and above, run, segment, seed, the plan's digest, the layer's checksum, and the
# slot with the fields that share its word.
HEADER = struct.Struct("<2xB5xQIIQ16s8xQ")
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
    checksum: int
    packet_bytes: int
    seed: int

    @staticmethod
    def parse(packet: bytes) -> "Header":
        layers, run, segment, seed, digest, stated, word = HEADER.unpack_from(packet)
        checksum, packet_bytes = int.from_bytes(stated, "little"), word // SLOTS % 2**16
        layer, slot = layers % 16 + 1, word % SLOTS
        return Header(layer, run, segment, slot, digest, checksum, packet_bytes, seed)


def segments_of(headers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Of many headers, each a row of words."""
    return headers[:, 2] % np.uint64(2**32)
