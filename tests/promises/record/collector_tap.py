"""Listens to what a collector tells the hosts that it has synced."""

import asyncio
import contextlib
import ssl
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from promises.cluster import Node
from promises.history import Acknowledged, Held, Log, as_bits, now
from promises.link import BROKEN, Link, dial, stay_linked
from promises.schema import message

PATIENCE_S = 5.0


def _spans(held: Any) -> Iterator[list[int]]:
    for run in held.runs:
        for writer in run.writers:
            for segments in writer.segments:
                yield [run.run, writer.host, writer.incarnation, segments.begin, segments.end]


def _acknowledged(answer: Any) -> Iterator[list[int]]:
    yield from _spans(answer.inventory)
    for name in answer.receipt.stored:
        yield [name.run, name.host, name.incarnation, name.segment, name.segment + 1]


class CollectorTap:
    def __init__(self, node: Node, tls: ssl.SSLContext, log: Log) -> None:
        self._node = node
        self._tls = tls
        self._log = log

    async def listen(self) -> None:
        await stay_linked(self._node, "reports/witness", self._tls, self._witness)

    async def take_stock(self) -> None:
        """Records all that the collector holds, if it can be reached."""
        asked = now()
        with contextlib.suppress(*BROKEN):
            async with asyncio.timeout(PATIENCE_S):
                async with dial(self._node, "reports/take", self._tls) as link:
                    offer = message("ReportMessage").FromString(await link.receive()).offer
                    self._log.add(Held(asked, self._node.name, list(_spans(offer)), True))

    async def _witness(self, link: Link) -> None:
        # A bit for each segment. Inventories repeat themselves, and only news is recorded.
        known: dict[tuple[int, int, int, int], int] = defaultdict(int)
        while True:
            answer = message("ReportMessage").FromString(await link.receive())
            for run, host, incarnation, first, beyond in _acknowledged(answer):
                series, bits = as_bits(first, beyond)
                if bits & ~known[run, host, incarnation, series]:
                    known[run, host, incarnation, series] |= bits
                    span = run, host, incarnation, first, beyond
                    self._log.add(Acknowledged(now(), self._node.name, *span))
