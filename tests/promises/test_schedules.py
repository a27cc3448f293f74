"""The product keeps its promises under every schedule of faults."""

import shutil
from collections import Counter

import pytest

from promises.lab.network import BY_TCP, BY_UDP
from promises.runner import Trials
from promises.schedules import SCHEDULES


@pytest.mark.parametrize("name", SCHEDULES)
def test_promises_hold(name: str, trials: Trials) -> None:
    schedule, (job, result) = SCHEDULES[name], trials[name]
    assert result.findings is not None, result.output
    if result.findings["violations"]:
        pytest.fail(result.output, pytrace=False)
    figures = Counter(result.findings["figures"])
    rivalry = ["segments with differing proposals"] if schedule.rival_towers else []
    for figure in ("releases checked", *rivalry, *schedule.must_see):
        assert figures[figure], f"no {figure}:\n{result.output}"
    for figure in schedule.must_not_see:
        assert not figures[figure], f"{figure}:\n{result.output}"
    assert not schedule.by_datagrams or figures[BY_UDP] > figures[BY_TCP], result.output
    assert schedule.verdict in (None, result.findings["verdict"]), result.output
    shutil.rmtree(job.home)
