"""The judge catches each bug that is planted in the product."""

import shutil
import tempfile
from pathlib import Path

import pytest

from promises.planted.bugs import BUGS, plant
from promises.runner import default_program, run
from promises.schedules import SCHEDULES


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=pytest.mark.needs(**SCHEDULES[bug.schedule].needs))
        for name, bug in BUGS.items()
    ],
)
def test_it_is_caught(name: str) -> None:
    home = Path(tempfile.mkdtemp(prefix="layercast-"))
    result = run(plant(BUGS[name], default_program(), home / name))
    if not BUGS[name].caught_in(result):
        pytest.fail(f"{result.output}\nNo objection was '{BUGS[name].objection}'.", pytrace=False)
    shutil.rmtree(home)
