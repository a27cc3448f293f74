"""The product keeps its promises under every schedule of faults."""

import shutil

import pytest

from promises.runner import Trials
from promises.schedules import SCHEDULES


@pytest.mark.parametrize("name", SCHEDULES)
def test_promises_hold(name: str, trials: Trials) -> None:
    schedule, (job, result) = SCHEDULES[name], trials[name]
    assert result.findings is not None, result.output
    if objections := schedule.objections(result.findings):
        pytest.fail(f"{'; '.join(objections)}:\n{result.output}", pytrace=False)
    shutil.rmtree(job.home)
