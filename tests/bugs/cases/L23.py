"""The multicast sender must stop with status 2 if its file changes meanwhile."""

import random
import subprocess
import time
from pathlib import Path

from bugs.harness.case import EXAMPLES, UNSURE, enter_namespaces, finish
from bugs.harness.library import multicast

enter_namespaces()
EXAMPLE = EXAMPLES / "multicast"


def status_after(change):
    """The sender's status, if the file is changed as soon as the session file is there."""
    Path("film").write_bytes(random.Random(1).randbytes(300000))
    Path("session").unlink(missing_ok=True)
    sender = subprocess.Popen(
        [send, EXAMPLE / "room.toml", "film", "session", "--wait", "1"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    while not Path("session").exists() and sender.poll() is None:
        time.sleep(0.02)
    change()
    return sender.wait(30)


def write_at(offset):
    with open("film", "r+b") as film:
        film.seek(offset)
        film.write(b"new bytes" * 1000)


def replace():
    Path("new").write_bytes(bytes(300000))
    Path("new").replace("film")


send = multicast("send")
controls = status_after(lambda: None), status_after(lambda: write_at(280000))
cases = {
    "it grows": status_after(lambda: write_at(300000)),
    "it is replaced": status_after(replace),
}
if controls != (0, 2):
    finish(UNSURE, f"the controls gave {controls}")
finish(int(any(status != 2 for status in cases.values())), f"the sender's status: {cases}")
