"""Each planted bug fails a unit test, so a patch that has become harmless shows without a trial."""

import shutil
import subprocess
from pathlib import Path

import pytest

from promises.planted.bugs import BUGS, copy_programs, link_in
from promises.runner import default_program


def output_of(tests: Path, test: str) -> str:
    command = [str(tests), f"--gtest_filter={test}", "--gtest_color=no"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, errors="replace").stdout


@pytest.mark.parametrize("name", BUGS)
def test_a_unit_test_catches_it(name: str, tmp_path: Path) -> None:
    bug, build = BUGS[name], default_program().parent
    # Both runs are in one place, so that only the patch tells them apart.
    copy_programs(build, tmp_path)
    tests = Path(shutil.copy(build / bug.unit_tests, tmp_path))
    assert f"[       OK ] {bug.unit_test} " in output_of(tests, bug.unit_test)
    link_in(bug, build, [bug.unit_tests], tmp_path)
    assert f"[  FAILED  ] {bug.unit_test} " in output_of(tests, bug.unit_test)
    shutil.rmtree(tmp_path)
