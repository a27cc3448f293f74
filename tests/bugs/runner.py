"""Runs cases side by side, each on cores of its own."""

import concurrent.futures
import contextlib
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
CASES = {file.stem: file for file in sorted((TESTS / "bugs/cases").glob("[A-Z]*.py"))}
RIGHT, BUG, NOT_HERE = 0, 1, 77
# It only ends a case that hangs.
LIMIT_S = 900

# These fill the cores that they get, or start hundreds of processes.
HEAVY = set("C8 C11 C16 H2 H3 H4 H8 H11 H12 H14 H18 J81 K9 O6 W3".split())


def cores_for(name: str) -> int:
    return 6 if name in HEAVY else 2


@dataclass(frozen=True)
class Result:
    status: int
    output: str


class Cores:
    def __init__(self) -> None:
        self._free = sorted(os.sched_getaffinity(0))
        self.count = len(self._free)
        self._returned = threading.Condition()

    def take(self, count: int) -> list[int]:
        """Waits for so many, or for all if the machine has fewer."""
        count = min(count, self.count)
        with self._returned:
            self._returned.wait_for(lambda: len(self._free) >= count)
            taken, self._free = self._free[:count], self._free[count:]
        return taken

    @contextlib.contextmanager
    def returning(self, taken: list[int]) -> Iterator[None]:
        try:
            yield
        finally:
            with self._returned:
                self._free = sorted(self._free + taken)
                self._returned.notify()


def run_all(names: list[str]) -> dict[str, Result]:
    cores = Cores()

    def run(name: str, taken: list[int]) -> Result:
        with cores.returning(taken):
            return _run(name, taken)

    with concurrent.futures.ThreadPoolExecutor(cores.count) as threads:
        futures = {
            name: threads.submit(run, name, cores.take(cores_for(name)))
            for name in sorted(names, key=cores_for, reverse=True)
        }
    return {name: future.result() for name, future in futures.items()}


def _run(name: str, cores: list[int]) -> Result:
    limit = ["timeout", "--kill-after=30", str(LIMIT_S)]
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    case = subprocess.run(
        [*limit, *pinned, sys.executable, "-B", str(CASES[name])],
        env=os.environ | {"PYTHONPATH": str(TESTS)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    return Result(case.returncode, case.stdout)
