"""`send` and `receive` against NORM, in real time on loopback, behind the same seeded fades.

The work is 1 Mbit/s in segments of a second. Each is due 2 s after its first byte. A *whole* one
has all its bytes then, and a *live* one gets them over the first of those seconds. One sender feeds
many receivers, each through fades of its own. All rows of a table run side by side.
"""

import bisect
import json
import math
import random
import selectors
import socket
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from programs import json_from, print_head, print_row, settings

BENCH = Path(__file__).parent
LOOPBACK = "127.0.0.1"
SEGMENT_BYTES = 125_000
PICTURES = 25
TS_BYTES = 188
UDP_AND_IP_BYTES = 28
RECEIVERS = 20
# Below those that the kernel hands out. Each row has two for its sender and for each receiver.
FIRST_PORT = 26000
WARM_UP_S = 3


@dataclass(frozen=True)
class Channel:
    name: str
    loss: float
    fade_ms: float

    def edges(self, seed: int, seconds: float) -> list[float]:
        """When fades begin and end, in turn."""
        draw, fade_s = random.Random(seed), self.fade_ms / 1000
        edges = [0.0] if draw.random() < self.loss else []
        at = 0.0
        while at < seconds:
            mean_s = fade_s if len(edges) % 2 else fade_s * (1 - self.loss) / self.loss
            at += draw.expovariate(1 / mean_s)
            edges.append(at)
        return edges


MILD, HARSH = Channel("Mild", 0.1, 20), Channel("Harsh", 0.3, 100)


@dataclass(frozen=True)
class Row:
    name: str
    channel: Channel
    is_live: bool
    # Layercast's, or else NORM's sessions, parity packets and seconds on the wire.
    settings: tuple[str, ...] = ()
    norm: tuple[int, int, float] | None = None

    @property
    def allowed_s(self) -> float:
        """From when a segment is whole."""
        return 1 if self.is_live else 2


def rows_for(channel: Channel, parity: int, parity_of_two: int) -> list[Row]:
    """NORM's parity is the least that reaches 99% in a simulation of a million segments."""
    unsigned = "coding.sign=layer", "packet_bytes=1421"
    return [
        Row("Layercast", channel, False),
        Row("Layercast, signing each layer", channel, False, unsigned),
        Row("NORM in two sessions", channel, False, norm=(2, parity_of_two, 1.95)),
        Row("Layercast", channel, True, ("deadline_ms=0",)),
        Row("NORM", channel, True, norm=(1, parity, 0.97)),
    ]


class Link:
    """Passes what comes to `port`, and to the one after it, on to each receiver that hears it."""

    def __init__(self, channel: Channel, port: int, segments: int, stack: ExitStack) -> None:
        self.port, self.segments, self.stack = port, segments, stack
        self.receiver_ports = [port + 2 + 2 * number for number in range(RECEIVERS)]
        self._fades = [channel.edges(seed, segments + 4) for seed in range(RECEIVERS)]
        self._selector = stack.enter_context(selectors.DefaultSelector())
        for session in range(2):
            own = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            own.bind((LOOPBACK, port + session))
            self._selector.register(own, selectors.EVENT_READ, (own, session))
        self._bytes = 0
        self._start = time.monotonic() + WARM_UP_S

    def start(self, *words: object, **options: Any) -> "subprocess.Popen[bytes]":
        process = self.stack.enter_context(subprocess.Popen(list(map(str, words)), **options))
        self.stack.callback(process.kill)
        return process

    def now(self) -> float:
        return time.monotonic() - self._start

    def play(self, sender: IO[bytes], pieces: list[bytes], each_s: float) -> None:
        def feed() -> None:
            for number, piece in enumerate(pieces):
                time.sleep(max(0, number * each_s - self.now()))
                sender.write(piece)
                sender.flush()

        self._start = time.monotonic() + WARM_UP_S
        threading.Thread(target=feed, daemon=True).start()
        while self.now() < self.segments + 3.5:
            for key, _ in self._selector.select(0.1):
                own, session = key.data
                datagram, at = own.recv(2048), self.now()
                if 3 <= at < self.segments:
                    self._bytes += len(datagram) + UDP_AND_IP_BYTES
                for port, fades in zip(self.receiver_ports, self._fades):
                    if bisect.bisect(fades, at) % 2 == 0:
                        own.sendto(datagram, (LOOPBACK, port + session))

    @property
    def kbps(self) -> float:
        return self._bytes * 8 / 1000 / (self.segments - 3)


def norm_delays(program: Path, row: Row, link: Link) -> list[float]:
    """From each segment's being whole, for each receiver that got it intact."""
    assert row.norm
    sessions, parity, seconds = row.norm
    segments = [random.Random(number).randbytes(SEGMENT_BYTES) for number in range(link.segments)]
    numbers = {segment: number for number, segment in enumerate(segments)}
    delays = []

    def listen(output: IO[bytes]) -> None:
        while segment := output.read(SEGMENT_BYTES):
            delays.append(link.now() - numbers.get(segment, -math.inf))

    for port in link.receiver_ports:
        receiver = link.start(program, "receive", sessions, port, stdout=subprocess.PIPE)
        threading.Thread(target=listen, args=(receiver.stdout,), daemon=True).start()
    words = program, "send", sessions, link.port, parity, seconds
    sender = link.start(*words, stdin=subprocess.PIPE)
    assert sender.stdin
    link.play(sender.stdin, segments, 1)
    return delays


def pictures_in(stream: bytes) -> list[bytes]:
    """FFmpeg's MPEG-TS, cut where each PES packet of its one track begins."""
    starts = [at for at in range(0, len(stream), TS_BYTES) if stream[at + 1 : at + 3] == b"\x41\0"]
    cuts = [0, *starts[1:], len(stream)]
    return [stream[begin:end] for begin, end in zip(cuts, cuts[1:])]


def layercast_delays(program: Path, video: Path, row: Row, link: Link) -> list[float]:
    """The same, by the sender's wait and the receiver's time until it had verified the segment."""
    folder = Path(link.stack.enter_context(tempfile.TemporaryDirectory()))
    channel = f"group.all.loss={row.channel.loss}", f"group.all.burst_ms={row.channel.fade_ms}"
    scenario = BENCH / "lossy-link.toml", *settings(*channel, *row.settings)
    budget = json_from(program, "plan", *scenario, "--json")["min_budget"]
    session, sent = folder / "session", folder / "sent"
    words = program, "send", *scenario, *settings(f"budget={budget}"), "--in", "-"
    where = "--to", f"udp://{LOOPBACK}:{link.port}", "--session", session, "--stats", sent
    sender = link.start(*words, *where, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    while not session.exists():
        assert sender.poll() is None
        time.sleep(0.05)
    for port in link.receiver_ports:
        words = program, "receive", session, "--from", f"udp://{LOOPBACK}:{port}"
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        link.start(*words, "--stats", folder / str(port), **quiet)
    assert sender.stdin
    link.play(sender.stdin, pictures_in(video.read_bytes()), 1 / PICTURES)

    def lines_of(file: Path) -> list[Any]:
        return [json.loads(line) for line in file.read_text().split("\n")[:-1]]

    whole = [line for line in lines_of(sent)[: link.segments] if line["keeps_promises"]]
    waits = {line["segment"]: line["wait_ms"] for line in whole}
    return [
        (waits[line["segment"]] + line["decoded_ms"]) / 1000
        for port in link.receiver_ports
        for line in lines_of(folder / str(port))
        if line["rendition"] and line["segment"] in waits
    ]


def measure(row: Row, port: int, layercast: Path, folder: Path, segments: int) -> list[str]:
    with ExitStack() as stack:
        link = Link(row.channel, port, segments, stack)
        if row.norm:
            delays = norm_delays(folder / "norm_peer", row, link)
        else:
            delays = layercast_delays(layercast, folder / "video.ts", row, link)
        on_time, due = sum(delay <= row.allowed_s for delay in delays), segments * RECEIVERS
    return [f"{link.kbps:,.0f}", f"{on_time / due:.2%}", f"{due - on_time} of {due:,}"]


def prepare(folder: Path, segments: int) -> None:
    source = "testsrc2=320x180:rate=25,noise=alls=20:allf=t,format=yuv420p"
    encoder = "-c:v libx264 -preset veryfast -tune zerolatency -g 25 -sc_threshold 0"
    rate = "-b:v 930k -maxrate 930k -bufsize 60k"
    film = f"ffmpeg -v error -f lavfi -i {source} -t {segments + 1} {encoder} {rate}"
    subprocess.run([*film.split(), folder / "video.ts"], check=True, stdin=subprocess.DEVNULL)
    compiler = "g++", "-O2", "-std=c++17", "-o", folder / "norm_peer"
    subprocess.run([*compiler, BENCH / "peer" / "norm_peer.cpp", "-lnorm"], check=True)


def print_tables(layercast: Path, segments: int = 300) -> None:
    """It needs the packages ffmpeg and libnorm-dev, and about three idle cores."""
    with tempfile.TemporaryDirectory() as name:
        prepare(Path(name), segments)
        for rows in rows_for(HARSH, 241, 134), rows_for(MILD, 31, 24):
            channel = rows[0].channel
            title = f"{channel.name}: {channel.loss:.0%} lost in fades of {channel.fade_ms} ms."
            print_head(title, "Input", "Sender", "kbit/s with UDP and IP", "On time", "Missed")
            with ProcessPoolExecutor(len(rows)) as pool:
                ports = range(FIRST_PORT, 2**15, 2 * RECEIVERS + 2)
                runs = [
                    pool.submit(measure, row, port, layercast, Path(name), segments)
                    for row, port in zip(rows, ports)
                ]
                for row, run in zip(rows, runs):
                    print_row("Live" if row.is_live else "Whole", row.name, *run.result())
