"""A stored plan's bytes, as far as the checker needs them."""

import struct
from dataclasses import dataclass

import xxhash

from promises.checksum import CHECKSUM_BYTES, mask, trailer_of

# A mark, the format and the coding version. Then the run, the segment, the payload and the seed.
HEAD = struct.Struct("<12xQII8x")
RUN_BYTES = slice(12, 20)
COUNT = struct.Struct("<I")
# The items of the lists that follow: a layer's mode, a slot, a layer's length and checksum, a
# group's share, and a mode's payload.
LISTS = [struct.Struct(item) for item in ("<27xB5x", "<x", "<I16s", "<8x", "<I")]
TRAILING_CHECKSUM_BYTES = 8


@dataclass(frozen=True)
class Plan:
    # What its packets carry.
    digest: int
    # A hash of all but the run, so that a simulation's plan can equal a rehearsal's.
    shape: int
    # What each layer's packets must carry.
    trailers: list[bytes]

    @staticmethod
    def parse(stored: bytes) -> "Plan":
        bare, trailers = _without_its_run(stored)
        digest = xxhash.xxh3_128_intdigest(stored) % 2**64
        return Plan(digest, xxhash.xxh3_64_intdigest(bare), trailers)


def _without_its_run(stored: bytes) -> tuple[bytes, list[bytes]]:
    """Each layer's checksum stays, but loses the mask that the run has a part in.

    Also gives the trailers as they are.
    """
    run, segment, largest = HEAD.unpack_from(stored)
    at, lists = HEAD.size, []
    for item in LISTS:
        first = at + COUNT.size
        at = first + COUNT.unpack_from(stored, at)[0] * item.size
        lists.append((first, item.iter_unpack(stored[first:at])))
    if at + TRAILING_CHECKSUM_BYTES != len(stored):
        raise ValueError("the stored plan is not in the format that the checker knows")
    (_, modes), _, (end, contents), _, (_, payloads) = lists
    payload_of_mode = [payload for (payload,) in payloads] or [largest]

    bare, trailers = bytearray(stored[:at]), []
    for layer, ((mode,), (length, stated)) in enumerate(zip(modes, contents, strict=True), 1):
        checksum = int.from_bytes(stated, "little")
        trailers.append(trailer_of(checksum, length))
        unmasked = checksum ^ mask(run, segment, layer, length, payload_of_mode[mode])
        end += COUNT.size + CHECKSUM_BYTES
        bare[end - CHECKSUM_BYTES : end] = unmasked.to_bytes(CHECKSUM_BYTES, "little")
    del bare[RUN_BYTES]
    return bytes(bare), trailers
