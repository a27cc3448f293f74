"""The multicast example delivers the file that it says it sent."""

import random
import subprocess
import time
from pathlib import Path

from cases.harness.case import EXAMPLES, UNSURE, conclude, enter_namespaces, finish
from cases.harness.library import multicast
from cases.marks import fault_case


@fault_case("L22")
def test_a_file_of_any_length_is_delivered():
    """The multicast sender must deliver a file of any length under a scenario that it accepted."""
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
        .replace("budget = 200", "budget = 144\nshed_peaks = true\nsegments = 300\nspread_ms = 375")
        .replace("[video]", "[video]\nvariation = 0.2")
    )
    control, case = transfer(200000), transfer(247000)
    if control not in ("whole", "refused"):
        finish(UNSURE, f"the control gave: {control}")
    finish(
        int(case not in ("whole", "refused")), f"200,000 bytes: {control}; 247,000 bytes: {case}"
    )


@fault_case("L23")
def test_a_file_that_changes_stops_the_sender():
    """The multicast sender must stop with status 2 if its file changes meanwhile."""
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


@fault_case("L5")
def test_a_receiver_with_no_loss_has_the_file():
    """If the multicast example's sender says that it sent a file, a receiver with no loss must
    have it.
    """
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
