"""The lab reads a ring's clocks from their places, and takes no other word for one."""

import struct

from promises.lab.ring_tap import LINE_BYTES, Frame, frames_in


def line(layout: str, *values: int) -> bytes:
    return struct.pack(layout, *values).ljust(LINE_BYTES, b"\0")


def frame(segment: int, origin: int) -> bytes:
    """Of two slots of 200 bytes, whose states and packets look like the head of segment 1."""
    return line("<I4xq", segment, origin) + (1 + 2 * 5) * line("<I4xq", 1, 77)


def test_only_the_heads_of_frames_are_clocks() -> None:
    # Read as a frame's head, this gives segment 3 an origin of 859 s.
    notices = line("<IIII", 3, 3, 2, 200)
    ring = notices + frame(3, 500) + frame(4, 501) + frame(0, 0)
    assert frames_in(ring) == {3: Frame(500, 0), 4: Frame(501, 0)}


def test_missing_slots_are_given_up_once_all_are_final() -> None:
    notices, packets = line("<IIII", 3, 1, 2, 200), bytes(2 * 5 * LINE_BYTES)
    for final, given_up in (1, 0), (2, 1):
        ring = notices + line("<IIq", 3, final, 500) + line("BB", 2, 0) + packets
        assert frames_in(ring) == {3: Frame(500, given_up)}
