"""Runs the trials of all the selected tests side by side, before the first of them."""

import pytest

from promises.planted.bugs import BUGS, plant_all
from promises.runner import Job, Trials, default_program, run_all
from promises.schedules import SCHEDULES


@pytest.fixture(scope="session")
def trials(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Trials:
    """By the name of the schedule or the planted bug."""
    selected = {item.name for item in request.session.items}
    home, program = tmp_path_factory.mktemp("trials"), default_program()
    bugs = [bug for name, bug in BUGS.items() if f"test_it_is_caught[{name}]" in selected]
    jobs = plant_all(bugs, program, home) | {
        name: Job(name, program, home / name)
        for name in SCHEDULES
        if f"test_promises_hold[{name}]" in selected
    }
    results = run_all(list(jobs.values()))
    return {name: (job, results[job]) for name, job in jobs.items()}
