"""`send` and `receive` with real video, over loopback. FFmpeg makes the video and judges it."""

import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from program import Program, write_scenario

pytestmark = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the package ffmpeg")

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

    def receive(self) -> subprocess.Popen[str]:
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


@pytest.fixture
def studio(layercast: Program, tmp_path: Path) -> Iterator[Studio]:
    with ExitStack() as stack:
        yield Studio(layercast, tmp_path, stack)


@pytest.fixture
def renditions(tmp_path: Path) -> list[Path]:
    """Only the second reorders its pictures, so FFmpeg gives it other timestamps."""
    return [
        encode(
            tmp_path / "low.ts", 4, "-s", "160x90", "-bf", 0, "-maxrate", "80k", "-bufsize", "8k"
        ),
        encode(tmp_path / "high.ts", 4, "-an", "-maxrate", "400k", "-bufsize", "40k"),
    ]


@pytest.mark.needs(clock=True)
def test_the_output_is_the_input_frame_for_frame_through_changes_of_quality(
    studio: Studio, renditions: list[Path]
) -> None:
    studio.open_session()
    receiver = studio.receive()
    sender = studio.start(*studio.send_words(*renditions))
    chance, heard = random.Random(1), iter(range(10**9))
    studio.pass_on(
        lambda: sender.poll() is not None,
        lambda: next(heard) // 360 % 2 == 1 and chance.random() < 0.3,
    )
    assert sender.returncode == 0
    played = [line["rendition"] for line in studio.end(receiver)]
    assert len(played) == 20 and set(played) == {1, 2}

    sources = [pictures(file) for file in renditions]
    expected = [sources[played[index // PICTURES_IN_SEGMENT] - 1][index] for index in range(100)]
    assert pictures(studio.folder / "out.ts") == expected
    assert sound(studio.folder / "out.ts") == sound(renditions[0])


@pytest.mark.needs(clock=True)
def test_a_killed_sender_goes_on_with_new_numbers_and_the_same_receiver(
    studio: Studio, renditions: list[Path]
) -> None:
    studio.open_session()
    session = studio.session.read_bytes()
    receiver = studio.receive()
    words = studio.send_words(*renditions)
    first = studio.start(*words)
    studio.pass_on(lambda: len(lines_of(studio.folder / "received")) >= 2)
    first.send_signal(signal.SIGSTOP)
    assert "is on air" in studio.layercast(*words, status=4).stderr
    first.kill()
    first.wait()
    before = len(lines_of(studio.folder / "sent"))

    second = studio.start(*words)
    studio.pass_on(lambda: second.poll() is not None)
    played = {line["segment"]: line["rendition"] for line in studio.end(receiver)}
    numbers = [line["segment"] for line in lines_of(studio.folder / "sent")]
    assert numbers == sorted(set(numbers)) and studio.session.read_bytes() == session
    assert [played[number] for number in numbers[before:]] == [2] * 20
    assert pictures(studio.folder / "out.ts")[-100:] == pictures(renditions[1])
    assert os.stat(f"{studio.session}.state").st_mode & 0o077 == 0


def test_a_segment_that_is_too_large_keeps_its_lowest_rendition(
    studio: Studio, tmp_path: Path
) -> None:
    low = encode(tmp_path / "low.ts", 0.6, "-s", "160x90", "-maxrate", "80k", "-bufsize", "8k")
    heavy = ("-an", "-vf", "noise=alls=60:allf=t", "-crf", 10)
    told = studio.layercast(
        *studio.send_words(low, encode(tmp_path / "heavy.ts", 0.6, *heavy))
    ).stderr
    assert [(line["sent"], line["dropped"]) for line in lines_of(tmp_path / "sent")] == [
        ([1], [2])
    ] * 3

    advice = told[told.index("-maxrate") :].split()[:4]
    told = studio.layercast(
        *studio.send_words(low, encode(tmp_path / "lighter.ts", 0.6, *heavy, *advice))
    ).stderr
    assert [line["sent"] for line in lines_of(tmp_path / "sent")[3:]] == [[1, 2]] * 3, told


def test_bad_input_is_named_with_its_cure(studio: Studio, tmp_path: Path) -> None:
    good = encode(tmp_path / "good.ts", 0.4, "-s", "160x90")
    sparse = encode(tmp_path / "sparse.ts", 1, "-g", 250)
    other = encode(tmp_path / "other.mkv", 1, "-crf", 5)
    for words, cure in [
        (studio.send_words(good), "give one for each"),
        (studio.send_words(good, tmp_path / "absent"), "cannot read"),
        (studio.send_words(sparse, good), "n_forced*0.2"),
        (studio.send_words(other, good), "-f mpegts"),
        ([*studio.send_words(good, sparse), "--set", "video.renditions=false"], "renditions=true"),
        ([*studio.send_words(good, sparse), "--interface", "nowhere"], "ip address"),
        ([*studio.send_words(good, sparse), "--state", good], "no state file"),
        (["receive", studio.scenario], "not a session"),
        (["receive", studio.session, "--out", good], "left alone"),
    ]:
        assert cure in studio.layercast(*words, status=2).stderr
    studio.layercast(*studio.send_words(good, sparse), "--set", "budget=30", status=3)
    assert not lines_of(tmp_path / "sent") and not select.select([studio.relay], [], [], 0)[0]
