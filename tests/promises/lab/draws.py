"""Records each packet that chance picked for harm. The kernel's draws have no seed to record."""

import contextlib
import enum
import socket
import struct
import threading
from collections.abc import Iterator
from pathlib import Path

from promises.history import now

# From linux/netlink.h and linux/netfilter/nfnetlink_log.h.
NETLINK_NETFILTER = 12
CONFIGURE, REQUEST_AND_ACKNOWLEDGE = 0x401, 5
MESSAGE = struct.Struct("=IHH8x")
GROUP = struct.Struct("!2xH")
ATTRIBUTE = struct.Struct("=HH")
TIME, PAYLOAD, PREFIX = 3, 9, 10

LOG_GROUP = 1
# Enough for TCP's numbers, or for the head of one of the feed's datagrams.
HEAD_BYTES = 60
# It binds the group, copies packets' heads, and hands them over every 0.1 s.
SETTINGS = {1: b"\1\0\0\0", 2: struct.pack("!IB3x", HEAD_BYTES, 2), 4: struct.pack("!I", 10)}
BUFFER_BYTES = 1 << 22
IP_HEADER = struct.Struct("!2xH5xB2x4s4s")


class Harm(enum.StrEnum):
    LOST = "lost"
    DUPLICATED = "duplicated"
    REORDERED = "reordered"


def noting(harm: Harm) -> str:
    """The statement of nft that puts a packet on record."""
    return f'log group {LOG_GROUP} prefix "{harm}"'


def record_draws(path: Path) -> None:
    """Those of this network namespace, for as long as this process lives."""
    ear = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
    ear.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    body = GROUP.pack(LOG_GROUP)
    for kind, value in SETTINGS.items():
        body += ATTRIBUTE.pack(ATTRIBUTE.size + len(value), kind) + value
    ear.send(MESSAGE.pack(MESSAGE.size + len(body), CONFIGURE, REQUEST_AND_ACKNOWLEDGE) + body)
    if error := struct.unpack_from("=i", ear.recv(2**16), MESSAGE.size)[0]:
        raise OSError(-error, "the kernel does not log packets: it needs nfnetlink_log")
    threading.Thread(target=_write, args=(ear, path), daemon=True).start()


def _write(ear: socket.socket, path: Path) -> None:
    with contextlib.closing(ear), path.open("w", buffering=1) as file:
        file.write("time,harm,from,to,protocol,bytes,head\n")
        while True:
            try:
                file.write("".join(_row(body) for _, body in _parts(ear.recv(2**16), MESSAGE)))
            except OSError:
                file.write(f"{now():.6f},some went unrecorded,,,,,\n")


def _parts(data: bytes, header: struct.Struct) -> Iterator[tuple[int, bytes]]:
    """Messages and attributes both begin with their length and kind, and fill whole words."""
    start = 0
    while start < len(data):
        length, kind, *_ = header.unpack_from(data, start)
        yield kind, data[start + header.size : start + length]
        start += length + -length % 4


def _row(message: bytes) -> str:
    facts = dict(_parts(message[GROUP.size :], ATTRIBUTE))
    if PAYLOAD not in facts:
        return ""  # It only ends a batch.
    seconds, microseconds = struct.unpack("!QQ", facts[TIME]) if TIME in facts else (now(), 0)
    length, protocol, *ends = IP_HEADER.unpack_from(facts[PAYLOAD])
    harm, head = facts[PREFIX][:-1].decode(), facts[PAYLOAD][IP_HEADER.size :].hex()
    route = ",".join(map(socket.inet_ntoa, ends))
    return f"{seconds + microseconds / 1e6:.6f},{harm},{route},{protocol},{length},{head}\n"
