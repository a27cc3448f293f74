"""What `send` puts on the network, and the numbers that it uses."""

import json
import shutil
import socket
import subprocess

from cases.harness.case import NOT_HERE, TMP, conclude, finish, need, write
from cases.harness.commands import call
from cases.marks import case

GROUP = '[[group]]\nname = "all"\nphones = 10\ntarget_layer = 1\n'


def send(scenario, listener, name="venue"):
    """One segment of a small picture. Returns its number."""
    if not shutil.which("ffmpeg"):
        finish(NOT_HERE, "it needs the package ffmpeg")
    video, stats = TMP / "in.ts", TMP / f"{name}.json"
    source = "-f lavfi -i testsrc2=64x64:rate=5:duration=1 -c:v libx264".split()
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-y", *source, video], check=True)
    to = f"udp://127.0.0.1:{listener.getsockname()[1]}"
    words = "--in", video, "--to", to, "--session", TMP / name, "--stats", stats
    done = call("send", write("venue.toml", scenario), *words)
    need(done.returncode == 0, done.stderr)
    return json.loads(stats.read_text().splitlines()[-1])["segment"]


def listen():
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("127.0.0.1", 0))
    listener.settimeout(60)
    return listener


@case("Q706")
def test_no_packet_is_left_to_the_kernels_reassembly():
    """Linux keeps a datagram that lacks a fragment for 30 s, and has only 4 MB for those."""
    carrier = '[carrier]\nstandard = "5g-broadcast"\nmhz = 10\nmcs = [13]\npacket_slots = 4\n'
    listener = listen()
    send(f"{carrier}[video]\nlayer_kbps = [400]\n{GROUP}sinr_db = 40\nfading = false\n", listener)
    size = len(listener.recv(1 << 16))
    conclude(size <= 1472, f"a datagram has {size} bytes")


@case("KB34")
def test_a_copy_of_the_state_file_signs_no_number_again():
    """The copy is made before any segment has gone, and each sender then sends one."""
    scenario = f"budget = 40\n[video]\nlayer_kbps = [200]\n{GROUP}loss = 0.01\n"
    listener = listen()
    to = f"udp://127.0.0.1:{listener.getsockname()[1]}"
    words = "--in", write("none", ""), "--to", to, "--session", TMP / "venue"
    call("send", write("venue.toml", scenario), *words)
    shutil.copy(TMP / "venue.state", TMP / "copy.state")
    numbers = {send(scenario, listener, name) for name in ("venue", "copy")}
    has_one_key = (TMP / "venue").read_text() == (TMP / "copy").read_text()
    conclude(len(numbers) == 2 or not has_one_key, f"one key: {has_one_key}, numbers: {numbers}")
