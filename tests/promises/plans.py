"""A stored plan's bytes, as far as the checker needs them."""

import struct
from dataclasses import dataclass

import xxhash

# Mark, format, coding version, run, segment.
HEAD = struct.Struct("<IIIQI")
TRAILING_CHECKSUM_BYTES = 8


def checksum(content: bytes) -> int:
    return xxhash.xxh3_128_intdigest(content)


@dataclass(frozen=True)
class Plan:
    run: int
    segment: int
    # What its packets carry.
    digest: int
    # A hash of all but the run, so that a simulation's plan can equal a rehearsal's.
    shape: int

    @staticmethod
    def parse(stored: bytes) -> "Plan":
        *_, run, segment = HEAD.unpack_from(stored)
        shape = xxhash.xxh3_64_intdigest(stored[HEAD.size : -TRAILING_CHECKSUM_BYTES])
        return Plan(run, segment, checksum(stored) % 2**64, shape)
