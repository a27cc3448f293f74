"""Listens to the towers' feed, as a host of the first tier does."""

import ssl
import struct
from dataclasses import dataclass, field

import xxhash

from promises.cluster import Node
from promises.history import Aired, Heard, Log, now
from promises.link import Link, stay_linked
from promises.schema import message

# Of a packet's header: layer, run, segment, slot, the plan's digest and the layer's checksum.
HEADER = struct.Struct("<2xB5xQIIQ16s")
# A segment is summed up once the air is this many segments further on.
OPEN_SEGMENTS = 8


@dataclass
class _TowerSegment:
    digests: set[int] = field(default_factory=set)
    slots: int = 0
    differing: int = 0
    checksums: dict[int, bytes] = field(default_factory=dict)


@dataclass
class _Segment:
    # A hash of each slot's first copy.
    packets: dict[int, int] = field(default_factory=dict)
    towers: dict[str, _TowerSegment] = field(default_factory=dict)


class AirTap:
    def __init__(self, tls: ssl.SSLContext, log: Log) -> None:
        self._tls = tls
        self._log = log
        self._open: dict[tuple[int, int], _Segment] = {}
        # For other threads to read: when each run's segment first went on air, and the newest.
        self.first_aired: dict[tuple[int, int], float] = {}
        self.newest: dict[int, int] = {}

    async def listen(self, tower: Node) -> None:
        async def tap(link: Link) -> None:
            feed_message = message("FeedMessage")
            link.send(feed_message(request={"number": 1, "stream": True}).SerializeToString())
            while True:
                bundle = feed_message.FromString(await link.receive()).bundle
                arrived = now()
                for packet in bundle.packets:
                    if packet:
                        self._hear(tower.name, packet, arrived)

        await stay_linked(tower, "feed", self._tls, tap)

    def close(self) -> None:
        for run, segment in list(self._open):
            self._sum_up(run, segment)

    def _hear(self, tower: str, packet: bytes, arrived: float) -> None:
        layer, run, number, slot, digest, checksum = HEADER.unpack_from(packet)
        segment = self._open.get((run, number)) or self._begin(run, number, arrived)
        if tower not in segment.towers:
            segment.towers[tower] = _TowerSegment()
        heard = segment.towers[tower]
        if digest not in heard.digests:
            heard.digests.add(digest)
            self._log.add(Aired(arrived, tower, run, number, digest))
        content = xxhash.xxh3_64_intdigest(packet)
        heard.slots += 1
        heard.differing += segment.packets.setdefault(slot, content) != content
        heard.checksums[layer] = checksum

    def _begin(self, run: int, number: int, arrived: float) -> _Segment:
        self.first_aired.setdefault((run, number), arrived)
        self.newest[run] = max(number, self.newest.get(run, 0))
        for old in [key for key in self._open if key[0] != run or key[1] < number - OPEN_SEGMENTS]:
            self._sum_up(*old)
        return self._open.setdefault((run, number), _Segment())

    def _sum_up(self, run: int, number: int) -> None:
        for tower, heard in self._open.pop((run, number)).towers.items():
            checksums = [[n, int.from_bytes(raw, "little")] for n, raw in heard.checksums.items()]
            self._log.add(Heard(now(), tower, run, number, heard.slots, heard.differing, checksums))
