"""One node's process. The lab decides when it runs."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from promises.cluster import Node
from promises.history import Died, Log, now
from promises.lab.disk import Disk
from promises.lab.network import Network

EXIT_POLL_S = 0.005
# A node that ends by itself is started no more often than this.
RESTART_S = 0.5


def children(pid: int) -> list[int]:
    found: list[int] = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            found += map(int, (thread / "children").read_text().split())
    return found


def _read(pid: int, file: str) -> str:
    """Empty once the process has gone."""
    try:
        return Path(f"/proc/{pid}/{file}").read_text()
    except OSError:
        return ""


def is_stopped(pid: int) -> bool:
    return _read(pid, "stat").rpartition(") ")[2].startswith("T")


def _bytes(memory_map: str, field: str) -> int:
    kilobytes = memory_map.partition(f"{field}:")[2].split()
    return 1024 * int(kilobytes[0]) if kilobytes else 0


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def stopped(pids: list[int]) -> Iterator[None]:
    send(pids, signal.SIGSTOP)
    yield
    send(pids[::-1], signal.SIGCONT)


class LabNode:
    def __init__(self, node: Node, command: list[str], disk: Disk, output: Path, log: Log) -> None:
        self.node = node
        self.disk = disk
        self._command = [*Network.inside(node), *command, "--data", str(disk.data)]
        self._output = output
        self._log = log
        self._lock = threading.Lock()
        self._held_down = 0
        self._started = 0.0
        self._process: subprocess.Popen[bytes] | None = None

    def tend(self) -> None:
        """Starts the node unless it runs, or a fault holds it down."""
        with self._lock:
            if self._held_down:
                return
            if self._process is None:
                self._start([])
            elif now() > self._started + RESTART_S and (status := self._process.poll()) is not None:
                self._log.add(Died(now(), self.node.name, status))
                self._start([])

    @contextlib.contextmanager
    def killed(self, notice_s: float = 0) -> Iterator[None]:
        """With notice, the node is first asked to end."""
        with self._lock:
            self._held_down += 1
            pids, process, self._process = self.pids(), self._process, None
        if notice_s and process is not None:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(notice_s)
        send(pids, signal.SIGKILL)
        if process is not None:
            process.wait()
        while any(_read(pid, "cmdline") for pid in pids):
            time.sleep(EXIT_POLL_S)
        yield
        with self._lock:
            self._held_down -= 1

    def pids(self, part: str = "") -> list[int]:
        """`part` is what follows the slash in a fault's target."""
        process = self._process
        if process is None:
            return []
        others = children(process.pid)
        if part.isdigit():
            return [pid for pid in others if _receiver_number(pid) == part]
        return {"": [process.pid, *others], "host": [process.pid], "*": others}[part]

    def memory_bytes(self) -> tuple[int, int]:
        """With its children's, and shared pages counted once; and its largest receiver's own."""
        maps = [_read(pid, "smaps_rollup") for pid in self.pids()]
        receivers = maps[1:] if self.node.role == "host" else []
        largest = max((_bytes(each, "Private_Dirty") for each in receivers), default=0)
        return sum(_bytes(each, "Pss") for each in maps), largest

    def _start(self, options: list[str]) -> None:
        self._started = now()
        with self._output.open("ab") as output:
            self._process = subprocess.Popen(
                [*self._command, *options],
                stdout=output,
                stderr=output,
                env=os.environ | self.disk.environment,
            )


def _receiver_number(pid: int) -> str:
    """A receiver's arguments begin with its host's number and its own."""
    return "".join(_read(pid, "cmdline").split("\0")[2:3])
