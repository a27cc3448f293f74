"""Which cores a queue gives its tests."""

import os
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.needs(cores=1)

HERE = Path(__file__).resolve().parent
# The schedule is told of eight cores, and a stand-in for taskset notes those that a test would get.
TESTS = f"""
set(test_cores 0 1 2 3 4 5 6 7)
include({HERE}/Schedule.cmake)
foreach(kind clock no_clock faults)
  add_test(${{kind}} {HERE}/on-own-cores ${{kind}})
  schedule(${{kind}} 2 ${{kind}})
endforeach()
"""


def cores_given(folder: Path, queue: str) -> dict[str, set[str]]:
    (folder / "CTestTestfile.cmake").write_text(f"set(LAYERCAST_BUILD {folder})\n{TESTS}")
    (folder / "taskset").write_text('#!/bin/sh\necho "$2" >"$3.cores"\n')
    (folder / "taskset").chmod(0o755)
    path = f"{folder}:{os.environ['PATH']}"
    subprocess.run([HERE / "queue", folder, queue], env={"PATH": path}, check=True)
    return {file.stem: set(file.read_text().strip().split(",")) for file in folder.glob("*.cores")}


def test_only_a_test_with_no_clock_gets_the_spare_core(tmp_path: Path) -> None:
    given = cores_given(tmp_path, "test")
    assert {test: ("0" in cores, len(cores)) for test, cores in given.items()} == {
        "clock": (False, 2),
        "no_clock": (True, 2),
    }


def test_a_fault_test_leaves_it_to_the_witness(tmp_path: Path) -> None:
    given = cores_given(tmp_path, "test-faults")
    assert list(given) == ["faults"] and len(given["faults"] - {"0"}) == 2
