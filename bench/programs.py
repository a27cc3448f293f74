"""Runs Layercast's programs, and prints what they measure as Markdown."""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from queue import Queue
from statistics import median
from typing import Any, Callable, Iterable, Iterator

ROOT = Path(__file__).resolve().parent.parent
# The exit code of timeout(1).
TIMED_OUT = 124


def example(name: str) -> Path:
    return ROOT / "examples" / f"{name}.toml"


def settings(*pairs: str) -> list[str]:
    return [word for pair in pairs for word in ("--set", pair)]


class Failed(Exception):
    """A program gave no answer, or a wrong one. `kind` fits a table's cell."""

    def __init__(self, kind: str, command: tuple[object, ...], details: str) -> None:
        super().__init__(f"{' '.join(map(str, command))}: {kind}\n{details[-600:]}")
        self.kind = kind


def json_from(*command: object, kernel: str | None = None, seconds: int = 3600) -> Any:
    """What the program prints, with its CPU time by the system's count as `process_seconds`."""
    environment = os.environ | ({"LAYERCAST_KERNEL": kernel} if kernel else {})
    words = ["timeout", str(seconds), *map(str, command)]
    with tempfile.TemporaryFile("w+") as errors:
        with subprocess.Popen(words, env=environment, stdout=subprocess.PIPE, stderr=errors) as run:
            assert run.stdout
            output = run.stdout.read()
            _, status, usage = os.wait4(run.pid, 0)
        if not output.startswith(b"{"):
            errors.seek(0)
            is_late = os.waitstatus_to_exitcode(status) == TIMED_OUT
            raise Failed(f"over {seconds} s" if is_late else "refused", command, errors.read())
    return json.loads(output) | {"process_seconds": usage.ru_utime + usage.ru_stime}


def verdict_of(*command: object, kernel: str | None = None) -> Any:
    """Runs `simulate` or `run`."""
    with tempfile.TemporaryDirectory() as directory:
        verdict = json_from(*command, "--out", Path(directory) / "out", "--json", kernel=kernel)
    if "verdict" not in verdict:
        raise Failed("refused", command, json.dumps(verdict))
    return verdict | {"outcomes": verdict["phones"] * verdict["segments"]}


class Cores:
    """Hands out every second core, so that timings disturb each other little."""

    def __init__(self) -> None:
        self.free: Queue[int] = Queue()
        for core in sorted(os.sched_getaffinity(0), reverse=True)[::2]:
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
    """The median, and every value in its order."""
    each = ", ".join(f"{value:.1f}" for value in values)
    return f"{median(values):.1f} ({each})" if len(values) > 1 else each


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_head(title: str, *columns: str) -> None:
    print(f"\n{title}\n")
    print_row(*columns)
    print("|---" * len(columns) + "|")


def print_rows(row: Callable[[Any], list[str]], subjects: Iterable[Any]) -> None:
    """Measures the rows side by side, each on a core of its own."""
    cores = Cores()

    def on_one_core(subject: Any) -> list[str]:
        with cores.one():
            return row(subject)

    with ThreadPoolExecutor(cores.count) as pool:
        for cells in pool.map(on_one_core, subjects):
            print_row(*cells)
