"""`check planted` takes a build for each bug, so the tests only keep its patches fresh."""

import subprocess

import pytest

from promises.planted.bugs import BUGS, patch_command
from promises.schema import REPOSITORY


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_still_fits_the_source(name: str) -> None:
    command = [*patch_command(BUGS[name], REPOSITORY), "--dry-run"]
    assert subprocess.run(command).returncode == 0, f"mend {BUGS[name].patch}"
