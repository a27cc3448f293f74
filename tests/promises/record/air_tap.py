"""Listens to the towers' feed, as a host of the first tier does."""

import math
import ssl
import time
from dataclasses import dataclass, field
from typing import Any

import xxhash

from promises.checksum import TRAILER_BYTES
from promises.cluster import Node
from promises.history import UNHEARD, Aired, Heard, Log, Started, now
from promises.link import Link, stay_linked
from promises.packets import Packet
from promises.schema import message

ASK_TIME_S = 0.1
# A segment is summed up once the air is this many segments further on.
OPEN_SEGMENTS = 8


@dataclass
class _TowerSegment:
    digests: set[int] = field(default_factory=set)
    slots: int = 0
    differing: int = 0
    # By the layer's number, its bytes of video and its seed.
    trailers: dict[tuple[int, int, int], dict[int, int]] = field(default_factory=dict)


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
        self._doubts: dict[int, float] = {}
        # For other threads to read: when each run's segment was first sent, and the newest.
        self.first_aired: dict[tuple[int, int], float] = {}
        self.newest: dict[int, int] = {}

    async def listen(self, tower: Node) -> None:
        async def tap(link: Link) -> None:
            feed_message = message("FeedMessage")
            link.send(feed_message(request={"number": 1, "stream": True}).SerializeToString())
            asked = 0.0
            while True:
                if now() > asked + ASK_TIME_S:
                    asked = now()
                    question = feed_message(time_question={"asked_ns": time.monotonic_ns()})
                    link.send(question.SerializeToString())
                heard = feed_message.FromString(await link.receive())
                arrived = now()
                if heard.HasField("time_answer"):
                    self._learn(tower.name, heard.run, heard.time_answer)
                for packet in heard.bundle.packets:
                    if packet:
                        self._hear(tower.name, packet, arrived)

        await stay_linked(tower, "feed", self._tls, tap)

    def close(self) -> None:
        for run, segment in list(self._open):
            self._sum_up(run, segment)

    def _learn(self, tower: str, run: int, answer: Any) -> None:
        """Notes each answer that narrows the run's start."""
        arrived = now()
        round_trip = (time.monotonic_ns() - answer.asked_ns) / 1e9
        latest = arrived - answer.at_least_ns / 1e9
        earliest = arrived - round_trip - answer.at_most_ns / 1e9
        if latest - earliest < self._doubts.get(run, math.inf):
            self._doubts[run] = latest - earliest
            self._log.add(Started(arrived, tower, run, earliest, latest))

    def _hear(self, tower: str, packet: bytes, arrived: float) -> None:
        header = Packet.parse(packet)
        run, number, digest = header.run, header.segment, header.digest
        segment = self._open.get((run, number)) or self._begin(run, number, arrived)
        if tower not in segment.towers:
            segment.towers[tower] = _TowerSegment()
        heard = segment.towers[tower]
        if digest not in heard.digests:
            heard.digests.add(digest)
            self._log.add(Aired(arrived, tower, run, number, digest))
        content = xxhash.xxh3_64_intdigest(packet)
        heard.slots += 1
        heard.differing += segment.packets.setdefault(header.slot, content) != content
        layer = header.layer, header.packet_bytes, header.seed
        heard.trailers.setdefault(layer, {}).update(header.trailer)

    def _begin(self, run: int, number: int, arrived: float) -> _Segment:
        self.first_aired.setdefault((run, number), arrived)
        self.newest[run] = max(number, self.newest.get(run, 0))
        for old in [key for key in self._open if key[0] != run or key[1] < number - OPEN_SEGMENTS]:
            self._sum_up(*old)
        return self._open.setdefault((run, number), _Segment())

    def _sum_up(self, run: int, number: int) -> None:
        for tower, heard in self._open.pop((run, number)).towers.items():
            layers = [
                [*layer, *(trailer.get(place, UNHEARD) for place in range(TRAILER_BYTES))]
                for layer, trailer in heard.trailers.items()
            ]
            self._log.add(Heard(now(), tower, run, number, heard.slots, heard.differing, layers))
