"""All that a release says of a stored run. As a program, it records that beside the run."""

import csv
import io
import json
import lzma
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any


def recorded_file(run: Path) -> Path:
    return run.with_name(run.name + ".json.xz")


def output(program: Path, *arguments: object) -> tuple[int, str]:
    command = [str(program), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, encoding="utf-8", timeout=600)
    assert done.returncode in (0, 1), done.stderr
    return done.returncode, done.stdout


def explain(program: Path, run: Path, phone: int, segment: int) -> Any:
    arguments = ("--phone", phone, "--segment", segment, "--json")
    return json.loads(output(program, "explain", run, *arguments)[1])


def worth_explaining(export: str) -> list[tuple[int, int]]:
    """The first and the last phone and segment of each kind of outcome in each group."""
    kinds: dict[tuple[str, ...], list[tuple[int, int]]] = {}
    for segment, phone, *kind in list(csv.reader(io.StringIO(export)))[1:]:
        kinds.setdefault(tuple(kind), []).append((int(phone), int(segment)))
    return sorted({places[end] for places in kinds.values() for end in (0, -1)})


def readings(program: Path, stored: Path) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as scratch:
        run = Path(shutil.copytree(stored, Path(scratch) / "run"))
        status, verdict = output(program, "report", run, "--json")
        export = output(program, "export", run)[1]
        return {
            "status": status,
            "verdict": json.loads(verdict),
            "export": export.splitlines(),
            "explain": [explain(program, run, *place) for place in worth_explaining(export)],
        }


if __name__ == "__main__":
    said = json.dumps(readings(Path(sys.argv[1]), Path(sys.argv[2])), indent=1)
    recorded_file(Path(sys.argv[2])).write_bytes(lzma.compress(said.encode()))
