"""Runs Layercast's programs, and prints what they measure as Markdown."""

import json
import os
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path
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
    plays = verdict["phones"] * verdict["segments"]
    return verdict | {"microseconds": verdict["cpu_seconds"] * 1e6 / plays}


@contextmanager
def on_one_core() -> Iterator[None]:
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(allowed)})
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed)


def spread(values: list[float]) -> str:
    return f"{median(values):.1f} ({min(values):.1f} to {max(values):.1f})"


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_head(title: str, *columns: str) -> None:
    print(f"\n{title}\n")
    print_row(*columns)
    print("|---" * len(columns) + "|")
