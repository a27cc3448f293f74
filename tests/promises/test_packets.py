"""The checker reads packets as docs/internals/coding.md lays them out."""

import struct

from promises.packets import Packet

DIGEST = 0x1122334455667788


def packet(sources: int, kind: int, row: int, share: bytes, tag: int = DIGEST % 2**14) -> bytes:
    """Of layer 3, with 100 bytes of video."""
    label = struct.pack("<BB2xIQIIQ16x", 5, 0, 100 + len(share), 77, 12, 9, DIGEST)
    header = 6 | 2 << 64 | sources << 68 | 2 << 82 | kind << 84 | row << 86 | 1023 << 104
    return label + (header | tag << 114).to_bytes(16, "little") + bytes(100) + share


def test_a_source_packet_gives_its_share_of_the_trailer() -> None:
    trailer = {3: 97, 4: 98, 5: 99}
    assert Packet.parse(packet(7, 0, 1, b"abc")) == Packet(3, 77, 6, 12, DIGEST, 100, 9, trailer)
    assert Packet.parse(packet(7, 0, 6, b"abc")).trailer == {18: 97, 19: 98}
    assert Packet.parse(packet(40, 0, 20, b"a")).trailer == {}


def test_a_coded_share_is_no_part_of_it() -> None:
    assert Packet.parse(packet(7, 2, 1, b"abc")).trailer == {}


def test_a_wrong_tag_is_another_plan() -> None:
    assert Packet.parse(packet(7, 0, 1, b"abc", tag=5)).digest != DIGEST
