"""Runs Layercast's programs, and prints what they measure as Markdown."""

import json
import os
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path
from queue import Queue
from statistics import median
from typing import Any, Iterator

ROOT = Path(__file__).resolve().parent.parent


def example(name: str) -> Path:
    return ROOT / "examples" / f"{name}.toml"


def settings(*pairs: str) -> list[str]:
    return [word for pair in pairs for word in ("--set", pair)]


def json_from(*command: object, kernel: str | None = None) -> Any:
    environment = os.environ | ({"LAYERCAST_KERNEL": kernel} if kernel else {})
    words = [str(word) for word in command]
    done = subprocess.run(words, env=environment, capture_output=True, text=True)
    if not done.stdout.startswith("{"):
        raise SystemExit(f"{' '.join(words)} failed:\n{done.stderr}")
    return json.loads(done.stdout)


def verdict_of(*command: object, kernel: str | None = None) -> Any:
    """Runs `simulate` or `run`, and adds its CPU time for each phone and segment."""
    with tempfile.TemporaryDirectory() as directory:
        verdict = json_from(*command, "--out", Path(directory) / "out", "--json", kernel=kernel)
    if "verdict" not in verdict:
        raise SystemExit(f"{command[1]} refused: {json.dumps(verdict)[:600]}")
    plays = verdict["phones"] * verdict["segments"]
    return verdict | {"microseconds": verdict["cpu_seconds"] * 1e6 / plays}


class Cores:
    """Hands out every fourth core, so that timings disturb each other little."""

    def __init__(self) -> None:
        self.free: Queue[int] = Queue()
        for core in sorted(os.sched_getaffinity(0), reverse=True)[::4]:
            self.free.put(core)
        self.count = self.free.qsize()

    @contextmanager
    def one(self) -> Iterator[None]:
        """Holds this thread, and the programs that it starts, to a core of its own."""
        allowed, core = os.sched_getaffinity(0), self.free.get()
        os.sched_setaffinity(0, {core})
        try:
            yield
        finally:
            os.sched_setaffinity(0, allowed)
            self.free.put(core)


def build(source: Path, directory: Path, *targets: str) -> None:
    jobs = ["--parallel", str(len(os.sched_getaffinity(0)))]
    configure = ["cmake", "-S", str(source), "-B", str(directory)]
    for command in (configure, ["cmake", "--build", str(directory), "--target", *targets, *jobs]):
        subprocess.run(command, check=True, stdout=sys.stderr)


def program_of(version: str, directory: Path) -> Path:
    """The program at this path, or else that of this commit, built in `directory`."""
    if Path(version).is_file():
        return Path(version).resolve()
    source = directory / f"commit-{version}"
    if not source.exists():
        archive = subprocess.check_output(["git", "-C", str(ROOT), "archive", version])
        source.mkdir(parents=True)
        subprocess.run(["tar", "-x", "-C", str(source)], input=archive, check=True)
    build(source, source / "build", "layercast")
    return source / "build" / "layercast"


def spread(values: list[float]) -> str:
    return f"{median(values):.1f} ({min(values):.1f} to {max(values):.1f})"


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_head(title: str, *columns: str) -> None:
    print(f"\n{title}\n")
    print_row(*columns)
    print("|---" * len(columns) + "|")
