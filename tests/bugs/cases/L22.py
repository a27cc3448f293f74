"""The multicast sender must deliver a file of any length under a scenario that it accepted."""

import random
import subprocess
import time
from pathlib import Path

from bugs.harness.case import EXAMPLES, UNSURE, enter_namespaces, finish
from bugs.harness.library import multicast

enter_namespaces()
EXAMPLE = EXAMPLES / "multicast"


def transfer(size):
    """ "whole", "refused" before any packet, or what went wrong."""
    data = random.Random(1).randbytes(size)
    Path("film").write_bytes(data)
    session, copy = Path(f"session{size}"), Path(f"copy{size}")
    sender = subprocess.Popen(
        [send, "room.toml", "film", session, "--wait", "1", "--rounds", "2"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    while not session.exists() and sender.poll() is None:
        time.sleep(0.02)
    subprocess.run([receive, session, copy, "--timeout", "3"], capture_output=True, timeout=30)
    said = sender.communicate(timeout=30)[1].strip()
    if not session.exists() and sender.returncode == 2:
        return "refused"
    return (
        "whole"
        if copy.exists() and copy.read_bytes() == data
        else f"no file; the sender's status is {sender.returncode}: {said}"
    )


send, receive = (multicast(name) for name in ("send", "receive"))
Path("room.toml").write_text(
    (EXAMPLE / "room.toml")
    .read_text()
    .replace("budget = 200", "budget = 144\nshed_peaks = true\nsegments = 300")
    .replace("[video]", "[video]\nvariation = 0.2")
)
control, case = transfer(200000), transfer(247000)
if control not in ("whole", "refused"):
    finish(UNSURE, f"the control gave: {control}")
finish(int(case not in ("whole", "refused")), f"200,000 bytes: {control}; 247,000 bytes: {case}")
