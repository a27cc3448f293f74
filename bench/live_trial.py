"""Broadcasts a live FFmpeg to three receivers with 2%, 15% and 35% loss, and prints what each got.

usage: unshare -rn python3 bench/live_trial.py FOLDER [--seconds N] [--stall S] [--kill] [--set K=V]

Each receiver has a network namespace of its own, behind a relay that multicasts with seeded fades.
Delay is timed from outside: from each picture's leaving FFmpeg to its leaving `receive`.
FOLDER/result.json has the figures.
"""

import argparse
import bisect
import fcntl
import json
import math
import os
import random
import selectors
import signal
import socket
import statistics
import struct
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
LAYERCAST = os.environ.get("LAYERCAST", ROOT / "build/layercast")
GROUP = ("239.255.76.67", 5004)
LOSSES = (0.02, 0.15, 0.35)
SO_TIMESTAMPNS = 35
FADE_S = 0.02
SIZES = ("320x180", "640x360", "960x540")
KBPS = (220, 700, 1650)


def run(*words: object) -> str:
    return subprocess.run(
        list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True
    ).stdout


class Tape:
    """Keeps an MPEG-TS, and notes when each byte came."""

    def __init__(self, file: Path) -> None:
        self.file, self.out = file, file.open("wb", buffering=0)
        self.ends: list[int] = []
        self.times: list[float] = []

    def add(self, data: bytes) -> None:
        self.times.append(time.monotonic())
        self.out.write(data)
        self.ends.append(self.out.tell())

    def frames(self, kind: str) -> list[tuple[str, float]]:
        """The hash of each, and when it began to come."""
        words = (
            f"ffprobe -v error -select_streams {kind} -show_data_hash md5 -of json -show_entries"
        )
        packets = json.loads(run(*words.split(), "packet=pos,data_hash", self.file))["packets"]
        return [
            (packet["data_hash"], self.times[bisect.bisect(self.ends, int(packet.get("pos", 0)))])
            for packet in packets
        ]


class Seat:
    def __init__(self, number: int, folder: Path, stack: ExitStack) -> None:
        self.loss, self.chance = LOSSES[number], random.Random(number)
        self.is_faded, self.last = False, 0.0
        self.holder = start(
            stack, "unshare", "-n", "sh", "-c", "echo; exec sleep 1d", stdout=subprocess.PIPE
        )
        assert self.holder.stdout and self.holder.stdout.readline()
        self.inside = ("nsenter", "-t", self.holder.pid, "-n")
        run(
            "ip",
            "link",
            "add",
            f"seat{number}",
            "type",
            "veth",
            "peer",
            "air",
            "netns",
            self.holder.pid,
        )
        for prefix, link, host in ((), f"seat{number}", 1), (self.inside, "air", 2):
            run(*prefix, "ip", "address", "add", f"10.76.{number}.{host}/24", "dev", link)
            run(*prefix, "ip", "link", "set", link, "up")
        self.socket = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.socket.setsockopt(
            socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(f"10.76.{number}.1")
        )
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        self.tape, self.stats = Tape(folder / f"seat-{number}.ts"), folder / f"seat-{number}.jsonl"
        self.receiver = start(
            stack,
            *self.inside,
            LAYERCAST,
            "receive",
            folder / "session",
            "--interface",
            "air",
            "--stats",
            self.stats,
            stdout=subprocess.PIPE,
        )

    def await_receiver(self) -> None:
        while not self.stats.exists():
            assert self.receiver.poll() is None
            time.sleep(0.01)

    def relay(self, datagram: bytes, now: float) -> None:
        """Two states, in continuous time."""
        memory = math.exp(-(now - self.last) / (FADE_S * (1 - self.loss)))
        self.is_faded = self.chance.random() < self.loss + (self.is_faded - self.loss) * memory
        self.last = now
        if not self.is_faded:
            self.socket.sendto(datagram, GROUP)


def start(stack: ExitStack, *words: object, **options: Any) -> "subprocess.Popen[bytes]":
    process = stack.enter_context(subprocess.Popen(list(map(str, words)), **options))
    stack.callback(process.kill)
    return process


def usage_of(process: "subprocess.Popen[bytes]") -> dict[str, float]:
    tasks = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    status = Path(f"/proc/{process.pid}/status").read_text()
    return {
        "cpu_s": round(sum(int(task.read_text().split()[0]) for task in tasks) / 1e9, 2),
        "peak_kb": int(status.split("VmHWM:")[1].split()[0]),
    }


def spread_of(values: list[float]) -> dict[str, float]:
    ordered = sorted(values)
    places = {"median": 0.5, "p99": 0.99, "most": 1}
    return {name: round(ordered[int(at * (len(ordered) - 1))], 1) for name, at in places.items()}


def encoder_words(options: argparse.Namespace, outputs: list[int]) -> list[object]:
    source = "testsrc2=960x540:rate=25,noise=alls=12:allf=t[out0];sine=beep_factor=2[out1]"
    words: list[object] = ["ffmpeg", "-nostdin", "-v", "error", "-re", "-f", "lavfi", "-i", source]
    for size, kbps, output in zip(SIZES, KBPS, outputs):
        rate = int(kbps * options.scale)
        words += [
            "-t",
            options.seconds,
            "-s",
            size,
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-tune",
            "zerolatency",
            "-crf",
            10,
        ]
        words += ["-maxrate", f"{rate}k", "-bufsize", f"{rate * options.segment_ms // 4000}k"]
        words += ["-force_key_frames", f"expr:gte(t+0.0001,n_forced*{options.segment_ms / 1000})"]
        words += [
            "-c:a",
            "aac",
            "-b:a",
            "64k",
            "-pes_payload_size",
            0,
            "-f",
            "mpegts",
            f"pipe:{output}",
        ]
    return words


def result_of(
    seat: Seat, encoded: dict[str, dict[str, float]], last_segment: int, last_picture: float
) -> dict[str, Any]:
    """Segments and delays count up to that number, and up to the picture that left at that time."""
    lines = [json.loads(line) for line in seat.stats.read_text().splitlines()]
    lines = [line for line in lines if line["segment"] <= last_segment]
    pictures, sound = (seat.tape.frames(kind) for kind in "va")
    left = encoded["v"]
    return {
        "loss": seat.loss,
        "measured_loss": round(statistics.mean(line["loss"] for line in lines), 4),
        "segments_by_rendition": dict(sorted(Counter(line["rendition"] for line in lines).items())),
        "pictures": len(pictures),
        "frames_of_sound": len(sound),
        "foreign": sum(frame not in left for frame, _ in pictures)
        + sum(frame not in encoded["a"] for frame, _ in sound),
        "delay_ms": spread_of(
            [
                1000 * (at - left[frame])
                for frame, at in pictures
                if left.get(frame, math.inf) <= last_picture
            ]
        ),
        **usage_of(seat.receiver),
    }


def trial(options: argparse.Namespace, stack: ExitStack) -> None:
    folder = options.folder
    folder.mkdir()
    assert [name for _, name in socket.if_nameindex()] == [
        "lo"
    ], "run it in a new network namespace"
    run("ip", "link", "set", "lo", "up")
    pipes = [folder / f"in-{number}" for number in range(3)]
    words = [
        LAYERCAST,
        "send",
        ROOT / "examples/live.toml",
        "--set",
        f"segment_ms={options.segment_ms}",
    ]
    words += [word for setting in options.set for word in ("--set", setting)]
    words += [
        "--to",
        "udp://{}:{}".format(*GROUP),
        "--interface",
        "lo",
        "--session",
        folder / "session",
        "--stats",
        folder / "sent.jsonl",
    ]
    for pipe in pipes:
        os.mkfifo(pipe)
        words += ["--in", pipe]
    sender = start(stack, *words)
    while not (folder / "session").exists():
        assert sender.poll() is None
        time.sleep(0.01)
    planning = usage_of(sender)
    seats = [Seat(number, folder, stack) for number in range(3)]

    air = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    air.bind(GROUP)
    air.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    air.setsockopt(
        socket.IPPROTO_IP,
        socket.IP_ADD_MEMBERSHIP,
        socket.inet_aton(GROUP[0]) + socket.inet_aton("127.0.0.1"),
    )

    def relay() -> None:
        """Fades go by when a packet was sent, and not by when this process gets to it."""
        datagram, stamps, _, _ = air.recvmsg(65536, 64)
        seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
        now = seconds + nanoseconds / 1e9
        for seat in seats:
            seat.relay(datagram, now)

    def record(source: int, tape: Tape, readers: list[int]) -> None:
        data = os.read(source, 1 << 16)
        tape.add(data)
        for reader in readers:
            os.write(reader, data)

    selector = selectors.DefaultSelector()
    selector.register(air, selectors.EVENT_READ, relay)
    sources, outputs = [Tape(folder / f"source-{number}.ts") for number in range(3)], []
    for pipe, tape in zip(pipes, sources):
        onward = os.open(pipe, os.O_RDWR)
        fcntl.fcntl(onward, fcntl.F_SETPIPE_SZ, 1 << 20)
        reading, writing = os.pipe()
        outputs.append(writing)
        selector.register(reading, selectors.EVENT_READ, partial(record, reading, tape, [onward]))
    for seat in seats:
        assert seat.receiver.stdout
        played, shown = seat.receiver.stdout.fileno(), []
        for number, player in enumerate(options.player if seat is seats[-1] else []):
            reading, writing = os.pipe()
            fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 1 << 20)
            log = stack.enter_context((folder / f"player-{number}.log").open("w"))
            start(stack, "sh", "-c", f"exec {player}", stdin=reading, stdout=log, stderr=log)
            shown.append(writing)
        selector.register(played, selectors.EVENT_READ, partial(record, played, seat.tape, shown))

    def go_on(seconds: float) -> None:
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            for key, _ in selector.select(left):
                key.data()

    for seat in seats:
        seat.await_receiver()
    go_on(0.5)
    encoder = start(stack, *encoder_words(options, outputs), pass_fds=outputs)
    go_on(options.seconds / 4)
    if options.stall:
        encoder.send_signal(signal.SIGSTOP)
        go_on(options.stall)
        encoder.send_signal(signal.SIGCONT)
    go_on(options.seconds / 4)
    if options.kill:
        sender.kill()
        sender.wait()
        sender = start(stack, *words)
    while encoder.poll() is None:
        go_on(0.1)
    go_on(1 + 3 * options.segment_ms / 1000)

    sent = [json.loads(line) for line in (folder / "sent.jsonl").read_text().splitlines()]
    encoded = {kind: dict(pair for tape in sources for pair in tape.frames(kind)) for kind in "va"}
    # The pipes stay open, so the last segment goes only after a stall. It is left out.
    _, last_picture = sources[0].frames("v")[-2 - math.ceil(options.segment_ms / 40)]
    result = {
        "send": {
            "segments": len(sent),
            "skipped": sum(line["skipped"] for line in sent),
            "too_large": sum(bool(line["dropped"]) for line in sent),
            "wait_ms": spread_of([line["wait_ms"] for line in sent]),
            "planning_cpu_s": planning["cpu_s"],
            **usage_of(sender),
        },
        "seats": [result_of(seat, encoded, sent[-2]["segment"], last_picture) for seat in seats],
    }
    (folder / "result.json").write_text(json.dumps(result))
    print(result["send"], *result["seats"], sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--segment-ms", type=int, default=1000)
    parser.add_argument("--scale", type=float, default=1, help="of the encoder's bitrates")
    parser.add_argument("--stall", type=float, default=0, help="stop the encoder for so long")
    parser.add_argument("--kill", action="store_true", help="kill the sender, and start it again")
    parser.add_argument(
        "--player",
        action="append",
        default=[],
        help="a command that reads what the worst seat gets",
    )
    parser.add_argument("--set", action="append", default=[])
    with ExitStack() as stack:
        trial(parser.parse_args(), stack)


if __name__ == "__main__":
    main()
