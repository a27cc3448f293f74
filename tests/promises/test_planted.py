"""The judge catches each bug that is planted in the product."""

import shutil
import tempfile
from pathlib import Path

import pytest

from promises.planted.bugs import BUGS, plant
from promises.runner import default_program


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=pytest.mark.needs(**bug.needs)) for name, bug in BUGS.items()],
)
def test_it_is_caught(name: str) -> None:
    home = Path(tempfile.mkdtemp(prefix="layercast-"))
    is_caught, found = BUGS[name].catch(plant(BUGS[name], default_program(), home), home)
    if not is_caught:
        pytest.fail(found, pytrace=False)
    shutil.rmtree(home)
