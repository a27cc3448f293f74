"""Small videos, and `send` and `receive` on them. A segment has five pictures."""

import json
import shutil
import socket
import subprocess

from cases.harness.case import NOT_HERE, PROGRAM, TMP, finish, need, wait_for, write
from cases.harness.commands import call
from cases.harness.processes import start

SESSION, SENT, RECEIVED, OUT = (TMP / name for name in ("session", "sent", "received", "out.ts"))
PICTURES, SOUND = 0x100, 0x101
H264 = "-c:v libx264 -preset ultrafast -g 5 -sc_threshold 0 -crf 35"
AAC = "-c:a aac -b:a 48k -pes_payload_size 0"
FRAME = "segment_ms = 200\ndeadline_ms = 3000\nspread_ms = 0\npacket_bytes = 500\nbudget = 150\n"
GROUP = '[[group]]\nname = "seats-{0}"\nphones = 10\ntarget_layer = {0}\nloss = 0.01\n'


def ffmpeg(*words):
    if not shutil.which("ffmpeg"):
        finish(NOT_HERE, "it needs the package ffmpeg")
    return subprocess.check_output(["ffmpeg", "-nostdin", "-v", "fatal", *map(str, words)])


def encode(seconds, options=f"{H264} -an"):
    """Its packets. The first three are tables."""
    source = "-f", "lavfi", "-i", "testsrc2=160x90:rate=25[out0];sine[out1]"
    return packets_in(ffmpeg(*source, "-t", seconds, *options.split(), "-f", "mpegts", "-"))


def packets_in(stream):
    return [bytearray(stream[at : at + 188]) for at in range(0, len(stream), 188)]


def pid_of(packet):
    return (packet[1] & 31) << 8 | packet[2]


def starts(packets, pid=PICTURES):
    """The places of those that begin a PES packet."""
    return [at for at, packet in enumerate(packets) if pid_of(packet) == pid and packet[1] & 64]


def save(name, packets):
    (TMP / name).write_bytes(b"".join(packets))
    return TMP / name


def lines_of(file):
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []


def free_port():
    with socket.socket(type=socket.SOCK_DGRAM) as unused:
        unused.bind(("127.0.0.1", 0))
        return unused.getsockname()[1]


class Station:
    def __init__(self, host="127.0.0.1"):
        self.port = free_port()
        self.to = f"udp://{host}:{self.port}"

    def words(self, *inputs):
        video = "layer_kbps = [400, 700]\nrenditions = true" if inputs[1:] else "layer_kbps = [700]"
        groups = "".join(GROUP.format(target + 1) for target in range(len(inputs)))
        scenario = write("venue.toml", f"{FRAME}[video]\n{video}\n{groups}")
        each = [f"--in={name}" for name in inputs]
        return ["send", scenario, *each, "--to", self.to, "--session", SESSION, "--stats", SENT]

    def send(self, *videos):
        """One for each rendition, as its packets."""
        return call(*self.words(*(save(f"in-{at}.ts", one) for at, one in enumerate(videos))))

    def send_whole(self, *videos):
        """Returns the lines that it added to the statistics."""
        before = len(lines_of(SENT))
        done = self.send(*videos)
        need(done.returncode == 0, done.stderr)
        return lines_of(SENT)[before:]

    def receive(self, *options, out=OUT, **popen):
        """An empty input leaves a session, so the receiver listens before anything is sent."""
        self.send([])
        log = TMP / "receive.log"
        words = "receive", SESSION, "--out", out, "--stats", RECEIVED, *options
        receiver = start([PROGRAM, *words], log, **popen)
        need(wait_for(lambda: "Listening" in log.read_text(), 120), log.read_text())
        return receiver


def end(process):
    process.terminate()
    need(process.wait() == 0, "it did not end well")
