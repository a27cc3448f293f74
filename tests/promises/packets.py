"""A packet in the feed or a ring, as far as the checker needs it. See docs/internals/coding.md."""

import struct
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from promises.checksum import TRAILER_BYTES, share_bytes

# The label's bytes of payload, run, slot, seed and digest. Then the header's segment and last word.
LABEL_AND_HEADER = struct.Struct("<4xIQIIQ16xI4xQ")
HEADER_WORDS = 8
RUN_WORD = 1
SEGMENT_WORD = 6
SOURCE_ROW = 0
TAGS = 2**14


@dataclass(frozen=True)
class Packet:
    layer: int
    run: int
    segment: int
    slot: int
    # With the header's own tag, so that a wrong one shows as another plan.
    digest: int
    packet_bytes: int
    seed: int
    # The bytes of its layer's trailer that it carries uncoded, by their places.
    trailer: dict[int, int]

    @staticmethod
    def parse(packet: bytes) -> "Packet":
        payload_bytes, run, slot, seed, digest, segment, word = LABEL_AND_HEADER.unpack_from(packet)
        below, sources, kind, row = (
            word >> first & 2**bits - 1 for first, bits in ((0, 4), (4, 14), (20, 2), (22, 18))
        )
        share = share_bytes(sources)
        packet_bytes = payload_bytes - share
        places = range(row * share, TRAILER_BYTES) if kind == SOURCE_ROW else range(0)
        trailer = dict(zip(places, packet[LABEL_AND_HEADER.size + packet_bytes :][:share]))
        tagged = digest - digest % TAGS + (word >> 50)
        return Packet(below + 1, run, segment, slot, tagged, packet_bytes, seed, trailer)


def segments_of(headers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Of many labels and headers, each a row of words."""
    return headers[:, SEGMENT_WORD] % np.uint64(2**32)
