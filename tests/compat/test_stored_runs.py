"""A run that an earlier release stored gives the same verdict, counts, export and explain."""

import json
import lzma
import os
from pathlib import Path
from typing import Any, Iterator

import pytest

from readings import readings, recorded_file

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("LAYERCAST", HERE.parents[1] / "build/layercast")).resolve()
RUNS = sorted(settings.parent for settings in HERE.glob("*/*/run.json"))


def differences(then: Any, now: Any, path: str = "") -> Iterator[str]:
    """An object may have gained fields. All else must be as it was."""
    if isinstance(then, dict) and isinstance(now, dict):
        for key, value in then.items():
            yield from differences(value, now.get(key, "nothing"), f"{path}.{key}")
    elif isinstance(then, list) and isinstance(now, list) and len(then) == len(now):
        for index, pair in enumerate(zip(then, now)):
            yield from differences(*pair, f"{path}[{index}]")
    elif now != (pytest.approx(then, rel=1e-12) if isinstance(then, float) else then):
        yield f"{path} was {str(then)[:200]}, and is {str(now)[:200]}"


@pytest.mark.parametrize("run", RUNS, ids=lambda run: f"{run.parent.name}/{run.name}")
def test_a_stored_run_reads_as_it_did(run: Path) -> None:
    then = json.loads(lzma.decompress(recorded_file(run).read_bytes()))
    del then["verdict"]["notes"]  # Advice may improve.
    assert list(differences(then, readings(PROGRAM, run))) == []
