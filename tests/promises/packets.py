"""A packet's header, as far as the checker needs it."""

import struct
from dataclasses import dataclass

import numpy as np
import xxhash
from numpy.typing import NDArray

# The layers below and above, run, segment, the plan's digest, the layer's checksum, and the slot
# with the fields that share its word.
HEADER = struct.Struct("<2xB5xQI4xQ16s8xQ")
HEADER_WORDS = 8
RUN_WORD = 1
SLOTS = 2**24
STRIP_BYTES = 64
TRAILING_ZEROS = 256


@dataclass(frozen=True)
class Header:
    layer: int
    run: int
    segment: int
    slot: int
    digest: int
    checksum: int
    packet_bytes: int

    @staticmethod
    def parse(packet: bytes) -> "Header":
        layers, run, segment, digest, stated, word = HEADER.unpack_from(packet)
        checksum, packet_bytes = int.from_bytes(stated, "little"), word // SLOTS % 2**16
        return Header(layers % 16 + 1, run, segment, word % SLOTS, digest, checksum, packet_bytes)


def layer_checksum(layer: bytes, packet_bytes: int) -> int:
    """What the headers of this layer must carry, by docs/internals/coding.md."""
    packets = [layer[at : at + packet_bytes] for at in range(0, len(layer), packet_bytes)]
    strips = (
        packet[at : at + STRIP_BYTES].ljust(STRIP_BYTES, b"\0")
        for at in range(0, packet_bytes, STRIP_BYTES)
        for packet in packets
    )
    return xxhash.xxh3_128_intdigest(b"".join(strips) + bytes(TRAILING_ZEROS))


def segments_of(headers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Of many headers, each a row of words."""
    return headers[:, 2] % np.uint64(2**32)
