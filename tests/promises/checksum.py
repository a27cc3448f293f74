"""A layer's checksum, written from docs/internals/coding.md. It shares no code with the product."""

import struct

import numpy as np
from numpy.typing import NDArray

LINE_BYTES = 64
LANE_BYTES = 16
CHECKSUM_BYTES = 16
TRAILER_BYTES = CHECKSUM_BYTES + 4
MODULUS = 2**128 + 2**7 + 2**2 + 2 + 1
PACKET_KEYS, POINTS, MASK = range(3)
QUARTERS = [(i, 4 + i, 8 + i, 12 + i) for i in range(4)] + [
    (i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4) for i in range(4)
]


def share_bytes(packets: int) -> int:
    """Of the trailer, in each packet of a layer."""
    return -(-TRAILER_BYTES // packets) if packets else 0


def trailer_of(checksum: int, length: int) -> bytes:
    return checksum.to_bytes(CHECKSUM_BYTES, "little") + struct.pack("<I", length)


def layer_checksum(
    content: bytes, *, run: int, segment: int, layer: int, seed: int, packet_bytes: int
) -> int:
    """What the plan and the trailer of this layer must carry."""
    key = struct.pack("<III", segment, layer, seed)
    pieces = [content[at : at + packet_bytes] for at in range(0, len(content), packet_bytes)]
    share, trailer = share_bytes(len(pieces)), trailer_of(0, len(content))
    packets = [
        piece.ljust(packet_bytes, b"\0") + trailer[number * share :][:share]
        for number, piece in enumerate(pieces)
    ]
    keys = np.frombuffer(chacha20(key, PACKET_KEYS, 16 * len(packets)), "<u8").reshape(-1, 2)
    lane_point, line_point = divmod(int.from_bytes(chacha20(key, POINTS, 32), "little"), 2**128)
    value = 0
    for lane in range(0, LINE_BYTES, LANE_BYTES):
        of_lane = 0
        for at in range(lane, lane + packet_bytes + share, LINE_BYTES):
            column = (each[at : at + LANE_BYTES].ljust(LANE_BYTES, b"\0") for each in packets)
            words = np.frombuffer(b"".join(column), "<u8").reshape(-1, 2) ^ keys
            of_lane = _field_product(of_lane, line_point) ^ _carryless_dot(words[:, 0], words[:, 1])
        value = _field_product(value, lane_point) ^ of_lane
    return value ^ mask(run, segment, layer, len(content), packet_bytes)


def mask(run: int, segment: int, layer: int, length: int, packet_bytes: int) -> int:
    """The only part of a checksum that depends on the run."""
    key = struct.pack("<IIQII", segment, layer, run, -(-length // packet_bytes), packet_bytes)
    return int.from_bytes(chacha20(key, MASK, 16), "little")


def chacha20(key: bytes, nonce: int, count: int) -> bytes:
    """The start of RFC 8439's stream. Zeros fill up the key."""
    stream = b""
    while len(stream) < count:
        start = [
            *struct.unpack("<12I", b"expand 32-byte k" + key.ljust(32, b"\0")),
            len(stream) // 64,
            *struct.unpack("<3I", nonce.to_bytes(12, "little")),
        ]
        x = start.copy()
        for a, b, c, d in QUARTERS * 10:
            for to, other, mixed, by in (a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7):
                x[to] = (x[to] + x[other]) % 2**32
                word = x[mixed] ^ x[to]
                x[mixed] = (word << by | word >> 32 - by) % 2**32
        stream += struct.pack("<16I", *((one + two) % 2**32 for one, two in zip(x, start)))
    return stream[:count]


def _carryless_dot(a: NDArray[np.uint64], b: NDArray[np.uint64]) -> int:
    """The sum of the products, as polynomials over GF(2)."""
    bits_of_b = b[:, None] >> np.arange(64, dtype=np.uint64) & np.uint64(1)
    total = 0
    for bit, term in enumerate(np.bitwise_xor.reduce(a[:, None] * bits_of_b).tolist()):
        total ^= term << bit
    return total


def _field_product(a: int, b: int) -> int:
    product = 0
    for bit in reversed(range(128)):
        product = product << 1 ^ (a if b >> bit & 1 else 0)
        if product >> 128:
            product ^= MODULUS
    return product
