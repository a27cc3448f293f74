"""The product keeps its promises under every schedule of faults."""

import shutil
from collections import Counter

import pytest

from promises.lab.network import BY_TCP, BY_UDP
from promises.runner import Job, Result, default_program, run_all
from promises.schedules import SCHEDULES

Trials = dict[str, tuple[Job, Result]]


@pytest.fixture(scope="session")
def trials(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Trials:
    """Those of all the selected tests, which run side by side."""
    selected = {item.name for item in request.session.items}
    home = tmp_path_factory.mktemp("trials")
    jobs = [
        Job(name, default_program(), home / name)
        for name in SCHEDULES
        if f"test_promises_hold[{name}]" in selected
    ]
    return {job.schedule: (job, result) for job, result in run_all(jobs).items()}


@pytest.mark.parametrize("name", SCHEDULES)
def test_promises_hold(name: str, trials: Trials) -> None:
    schedule, (job, result) = SCHEDULES[name], trials[name]
    assert result.findings is not None, result.output
    if result.findings["violations"]:
        pytest.fail(result.output, pytrace=False)
    figures = Counter(result.findings["figures"])
    for figure in schedule.must_see:
        assert figures[figure], f"no {figure}:\n{result.output}"
    assert not schedule.by_datagrams or figures[BY_UDP] > figures[BY_TCP], result.output
    assert schedule.verdict in (None, result.findings["verdict"]), result.output
    shutil.rmtree(job.home)
