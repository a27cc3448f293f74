"""A stored plan's bytes, as far as the checker needs them."""

from dataclasses import dataclass

import xxhash

# A mark, the format, the coding version, and the run.
HEAD_BYTES = 20
TRAILING_CHECKSUM_BYTES = 8


@dataclass(frozen=True)
class Plan:
    # What its packets carry.
    digest: int
    # A hash of all but the run, so that a simulation's plan can equal a rehearsal's.
    shape: int

    @staticmethod
    def parse(stored: bytes) -> "Plan":
        shape = xxhash.xxh3_64_intdigest(stored[HEAD_BYTES:-TRAILING_CHECKSUM_BYTES])
        return Plan(xxhash.xxh3_128_intdigest(stored) % 2**64, shape)
