"""The dialler's end of a link between nodes: length-prefixed frames over mutual TLS."""

import asyncio
import contextlib
import ssl
import struct
from collections.abc import AsyncIterator, Awaitable, Callable

from promises.cluster import Node

KEEP_ALIVE_S = 1.0
SILENCE_S = 3.0
REDIAL_S = 0.2
LENGTH = struct.Struct("<I")
# A length of 0 is a keep-alive, so an empty message has this one.
EMPTY_MESSAGE = 0xFFFFFFFF
BROKEN = (OSError, EOFError, TimeoutError)


class Link:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    def send(self, message: bytes) -> None:
        self._writer.write(LENGTH.pack(len(message) or EMPTY_MESSAGE) + message)

    async def receive(self) -> bytes:
        while (message := await self.next_frame()) is None:
            pass
        return message

    async def next_frame(self) -> bytes | None:
        """None for a keep-alive."""
        async with asyncio.timeout(SILENCE_S):
            (length,) = LENGTH.unpack(await self._reader.readexactly(LENGTH.size))
            if length == 0:
                return None
            return await self._reader.readexactly(0 if length == EMPTY_MESSAGE else length)

    async def keep_alive(self) -> None:
        while not self._writer.is_closing():
            self._writer.write(LENGTH.pack(0))
            await asyncio.sleep(KEEP_ALIVE_S)


@contextlib.asynccontextmanager
async def dial(node: Node, service: str, tls: ssl.SSLContext) -> AsyncIterator[Link]:
    """Raises one of BROKEN unless the node accepts the link."""
    async with asyncio.timeout(SILENCE_S):
        reader, writer = await asyncio.open_connection(node.address, node.port, ssl=tls)
    link = Link(reader, writer)
    link.send(service.encode())
    beats = asyncio.create_task(link.keep_alive())
    try:
        await link.next_frame()
        yield link
    finally:
        beats.cancel()
        writer.transport.abort()


async def stay_linked(
    node: Node, service: str, tls: ssl.SSLContext, talk: Callable[[Link], Awaitable[None]]
) -> None:
    """Runs `talk` on one link after another, for ever."""
    while True:
        with contextlib.suppress(*BROKEN):
            async with dial(node, service, tls) as link:
                await talk(link)
        await asyncio.sleep(REDIAL_S)
