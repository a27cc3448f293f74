"""What the tests of live video share. FFmpeg makes the video and judges it."""

import json
import select
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator

from program import Program, write_scenario

SCENARIO = """
segment_ms = 200
deadline_ms = 200
packet_bytes = 500
budget = 72

[video]
layer_kbps = [200, 700]
renditions = true

[[group]]
name = "near"
phones = 10
target_layer = 2
loss = 0.05

[[group]]
name = "far"
phones = 10
target_layer = 1
loss = 0.3
"""
PICTURES_IN_SEGMENT = 5


def ffmpeg(*arguments: object) -> str:
    """It must find no fault."""
    command = ["ffmpeg", "-nostdin", "-v", "warning", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, encoding="utf-8", check=True)
    assert done.stderr == ""
    return done.stdout


def encode(file: Path, seconds: float, *options: object) -> Path:
    source = "testsrc2=320x180:rate=25,format=yuv420p[out0];sine[out1]"
    ffmpeg(
        "-f",
        "lavfi",
        "-i",
        source,
        "-t",
        seconds,
        "-c:v",
        "libx264",
        "-preset",
        "veryfast",
        "-sc_threshold",
        0,
        "-g",
        PICTURES_IN_SEGMENT,
        *(() if "-an" in options else ("-c:a", "aac", "-b:a", "24k")),
        *options,
        file,
    )
    return file


def hashes(file: Path, *options: str) -> list[str]:
    lines = ffmpeg("-i", file, *options, "-f", "framemd5", "-").splitlines()
    return [line.split(",")[5].strip() for line in lines if not line.startswith("#")]


def pictures(file: Path) -> list[str]:
    return hashes(file, "-an", "-noautoscale", "-fps_mode", "passthrough")


def sound(file: Path) -> list[str]:
    return hashes(file, "-vn", "-c", "copy")


def wait_for(condition: Callable[[], object]) -> None:
    end = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < end
        time.sleep(0.01)


def lines_of(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []


class Studio:
    """A sender, a receiver, and a relay between them that may lose packets."""

    def __init__(self, layercast: Program, folder: Path, stack: ExitStack) -> None:
        self.layercast, self.folder, self.stack = layercast, folder, stack
        self.scenario = write_scenario(folder, SCENARIO)
        self.session = folder / "session"
        self.relay = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.relay.bind(("127.0.0.1", 0))
        self.to = f"udp://127.0.0.1:{self.relay.getsockname()[1]}"
        with socket.socket(type=socket.SOCK_DGRAM) as unused:
            unused.bind(("127.0.0.1", 0))
            self.port = unused.getsockname()[1]

    def start(self, *arguments: object) -> subprocess.Popen[str]:
        process = self.stack.enter_context(self.layercast.start(*arguments))
        self.stack.callback(process.kill)
        return process

    def send_words(self, *inputs: object) -> list[object]:
        each = [word for name in inputs for word in ("--in", name)]
        return [
            "send",
            self.scenario,
            *each,
            "--to",
            self.to,
            "--session",
            self.session,
            "--stats",
            self.folder / "sent",
        ]

    def receive(self, *options: object) -> subprocess.Popen[str]:
        wait_for(self.session.exists)
        receiver = self.start(
            "receive",
            self.session,
            "--from",
            f"udp://127.0.0.1:{self.port}",
            "--out",
            self.folder / "out.ts",
            "--stats",
            self.folder / "received",
            *options,
        )
        assert receiver.stderr and "Listening" in receiver.stderr.readline()
        return receiver

    def open_session(self) -> None:
        """An input that ends at once leaves the session, so a receiver can start first."""
        for name in ("none-1", "none-2"):
            (self.folder / name).touch()
        words = self.send_words(self.folder / "none-1", self.folder / "none-2")
        assert "first key frame" in self.layercast(*words, status=2).stderr

    def pass_on(
        self, until: Callable[[], object], loses: Callable[[], bool] = lambda: False
    ) -> None:
        while not until():
            while select.select([self.relay], [], [], 0.001)[0]:
                datagram = self.relay.recv(65536)
                if not loses():
                    self.relay.sendto(datagram, ("127.0.0.1", self.port))
                if until():
                    break

    @contextmanager
    def relaying(self, loses: Callable[[], bool] = lambda: False) -> Iterator[None]:
        done = threading.Event()
        relay = threading.Thread(target=self.pass_on, args=(done.is_set, loses))
        relay.start()
        try:
            yield
        finally:
            done.set()
            relay.join()

    def end(self, receiver: subprocess.Popen[str]) -> list[Any]:
        last = lines_of(self.folder / "sent")[-1]["segment"]
        received = self.folder / "received"
        self.pass_on(
            lambda: any(line["segment"] == last for line in lines_of(received))
            or receiver.poll() is not None
        )
        receiver.terminate()
        assert receiver.wait() == 0
        return lines_of(received)
