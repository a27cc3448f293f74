"""The product keeps its promises under every schedule of faults."""

import shutil
import tempfile
from pathlib import Path

import pytest

from promises.runner import Job, default_program, run
from promises.schedules import SCHEDULES


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=pytest.mark.needs(**schedule.needs))
        for name, schedule in SCHEDULES.items()
    ],
)
def test_promises_hold(name: str) -> None:
    # Not `tmp_path`: the next tests would delete what a failure leaves.
    home = Path(tempfile.mkdtemp(prefix="layercast-"))
    result = run(Job(name, default_program(), home / name))
    assert result.findings is not None, result.output
    if objections := SCHEDULES[name].objections(result.findings):
        pytest.fail(f"{'; '.join(objections)}:\n{result.output}", pytrace=False)
    shutil.rmtree(home)
