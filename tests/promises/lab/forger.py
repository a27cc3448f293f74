"""Overhears a node's datagrams on its wire in the lab, and sends false ones in their name."""

import contextlib
import random
import socket
import struct
from collections.abc import Iterator
from dataclasses import dataclass, replace

from promises.cluster import Node
from promises.history import now

EVERY_PROTOCOL = 0x0003
IP_HEADER = struct.Struct("!B7xBB2x4s4s")
IP_VERSION_AND_LENGTH = 0x45
HOPS = 64
UDP_HEADER = struct.Struct("!HHH2x")
LONGEST_PAYLOAD = 1472
# Where a datagram keeps whatever says how to read the rest.
HEAD_BYTES = 32
PATIENCE_S = 0.05
# The most that it forges from in a second, so that it is a nuisance and no flood.
ORIGINALS_PER_S = 50


@dataclass(frozen=True)
class Datagram:
    sender: tuple[str, int]
    addressee: tuple[str, int]
    payload: bytes

    @staticmethod
    def parse(packet: bytes) -> "Datagram | None":
        version, _, protocol, *addresses = IP_HEADER.unpack_from(packet)
        if (version, protocol) != (IP_VERSION_AND_LENGTH, socket.IPPROTO_UDP):
            return None
        ports = UDP_HEADER.unpack_from(packet, IP_HEADER.size)
        sender, addressee = zip(map(socket.inet_ntoa, addresses), ports)
        return Datagram(sender, addressee, packet[IP_HEADER.size + UDP_HEADER.size :])

    def packet(self) -> bytes:
        """The kernel fills in the rest of the IP header, and UDP needs no checksum."""
        addresses = (socket.inet_aton(end[0]) for end in (self.sender, self.addressee))
        length = UDP_HEADER.size + len(self.payload)
        return (
            IP_HEADER.pack(IP_VERSION_AND_LENGTH, HOPS, socket.IPPROTO_UDP, *addresses)
            + UDP_HEADER.pack(self.sender[1], self.addressee[1], length)
            + self.payload
        )


def forge_datagrams(node: Node, until: float) -> int:
    """Returns how many it sent.

    Crude ones begin only halfway. If one were believed it would ruin the path, and the link would
    be safe on TCP before a subtle one could show any harm.
    """
    dice, sent, halfway = random.Random(node.name), 0, (now() + until) / 2
    heard: list[Datagram] = []
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as mouth:
        for newest in _overhear(node, until):
            heard.append(newest)
            older = dice.choice(heard)
            forgeries = _subtle(newest, older, dice)
            if now() > halfway:
                forgeries += _crude(newest, older, dice)
            for forged in forgeries:
                mouth.sendto(forged.packet(), (forged.addressee[0], 0))
            sent += len(forgeries)
    return sent


def _subtle(newest: Datagram, older: Datagram, dice: random.Random) -> list[Datagram]:
    head, rest = newest.payload[:HEAD_BYTES], newest.payload[HEAD_BYTES:]
    return [replace(newest, payload=head + _with_a_bit_flipped(rest, dice)), newest, older]


def _crude(newest: Datagram, older: Datagram, dice: random.Random) -> list[Datagram]:
    head, rest = newest.payload[:HEAD_BYTES], newest.payload[HEAD_BYTES:]
    payloads = [
        b"",
        dice.randbytes(dice.randint(1, LONGEST_PAYLOAD)),
        newest.payload[: dice.randint(0, len(newest.payload))],
        head + dice.randbytes(len(rest)),
        _with_a_bit_flipped(head, dice) + rest,
        older.payload,  # Perhaps of another link.
    ]
    reflected = Datagram(newest.addressee, newest.sender, newest.payload)
    from_another_port = replace(newest, sender=(newest.sender[0], dice.randint(1024, 65535)))
    return [*(replace(newest, payload=each) for each in payloads), reflected, from_another_port]


def _with_a_bit_flipped(content: bytes, dice: random.Random) -> bytes:
    flipped = bytearray(content)
    if flipped:
        flipped[dice.randrange(len(flipped))] ^= 1 << dice.randrange(8)
    return bytes(flipped)


def _overhear(node: Node, until: float) -> Iterator[Datagram]:
    """Some of those that the node sends, and of those that other nodes send to it."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as ear:
        ear.bind((node.address, EVERY_PROTOCOL))
        ear.settimeout(PATIENCE_S)
        due = now()
        while now() < until:
            with contextlib.suppress(TimeoutError):
                datagram = Datagram.parse(ear.recv(IP_HEADER.size + 2**16))
                if datagram and now() > due and len(datagram.payload) <= LONGEST_PAYLOAD:
                    due = now() + 1 / ORIGINALS_PER_S
                    yield datagram
