"""If the multicast example's sender says that it sent a file, a receiver with no loss must have it.
"""

import random
import subprocess
import time
from pathlib import Path

from bugs.harness.case import EXAMPLES, UNSURE, conclude, enter_namespaces, finish
from bugs.harness.library import multicast

enter_namespaces()
EXAMPLE = EXAMPLES / "multicast"


def trial(name, scenario):
    Path(f"{name}.toml").write_text(scenario)
    sender = subprocess.Popen(
        [send, f"{name}.toml", "file", f"{name}.session", "--wait", "1", "--rounds", "3"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        while not Path(f"{name}.session").exists() and sender.poll() is None:
            time.sleep(0.02)
        receiver = subprocess.run(
            [receive, f"{name}.session", name, "--timeout", "3"],
            capture_output=True,
            text=True,
            timeout=60,
        )
        said = sender.communicate(timeout=60)[0].strip()
    finally:
        sender.kill()
    whole = Path(name).exists() and Path(name).read_bytes() == Path("file").read_bytes()
    return (
        sender.returncode,
        whole,
        f"sender: {said} (status {sender.returncode}); receiver: {receiver.stderr.strip()}",
    )


send = multicast("send")
receive = multicast("receive")
Path("file").write_bytes(random.Random(1).randbytes(300000))
room = (EXAMPLE / "room.toml").read_text()
if trial("control", room)[:2] != (0, True):
    finish(UNSURE, "the control failed")
# The same room, with a third layer that nobody is promised.
status, whole, told = trial("three", room.replace("[400, 1200]", "[400, 1200, 3000]"))
conclude(status == 0 and whole, told)
