"""The judge catches each bug that is planted in the product."""

import shutil

import pytest

from promises.planted.bugs import BUGS
from promises.runner import Trials


@pytest.mark.parametrize("name", BUGS)
def test_it_is_caught(name: str, trials: Trials) -> None:
    job, result = trials[name]
    assert BUGS[name].caught_in(result), result.output
    shutil.rmtree(job.home.parent)
