"""The program under test, and scenarios to give it."""

import csv
import io
import json
import subprocess
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
EXAMPLES = ROOT / "examples"
THREE_MODES = ROOT / "tests/cases/data/three-modes.toml"

# Small enough to plan and play in a moment.
SMALL_CELL = """
name = "Small cell"
segments = 6
segment_ms = 250
packet_bytes = 100
budget = 90

[video]
layer_packets = [10, 30]

[[group]]
name = "near"
phones = 60
target_layer = 2
loss = [0.02, 0.10]

[[group]]
name = "far"
phones = 40
target_layer = 1
loss = [0.30, 0.40]
"""


def write_scenario(directory: Path, text: str = SMALL_CELL) -> Path:
    file = directory / "scenario.toml"
    file.write_text(text, encoding="utf-8")
    return file


class Program:
    """Every call checks the exit status, which is 0 unless `status` says otherwise."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def __call__(
        self, *arguments: object, status: int = 0, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        command = [str(self.path), *map(str, arguments)]
        done = subprocess.run(
            command, capture_output=True, encoding="utf-8", timeout=600, **options
        )
        assert done.returncode == status, done.stdout + done.stderr
        return done

    def start(self, *arguments: object, **options: Any) -> subprocess.Popen[str]:
        command = [str(self.path), *map(str, arguments)]
        pipe = subprocess.PIPE
        return subprocess.Popen(command, stdout=pipe, stderr=pipe, encoding="utf-8", **options)

    def json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self(*arguments, "--json", **options).stdout)

    def export(self, run: Path) -> list[dict[str, str]]:
        return list(csv.DictReader(io.StringIO(self("export", run).stdout)))
