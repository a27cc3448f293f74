"""Each case that once showed a bug is right, unless that bug is still open."""

import pytest

from bugs.known import OPEN, bug_of
from bugs.runner import BUG, CASES, NOT_HERE, RIGHT, Result, run_all

IS_OPEN = pytest.mark.xfail(reason="a known issue")


@pytest.fixture(scope="session")
def results(request: pytest.FixtureRequest) -> dict[str, Result]:
    """The cases of all selected tests run before the first of them."""
    selected = {item.name for item in request.session.items}
    return run_all([name for name in CASES if f"test_case[{name}]" in selected])


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[IS_OPEN] * (bug_of(name) in OPEN)) for name in CASES]
)
def test_case(name: str, results: dict[str, Result]) -> None:
    result = results[name]
    if result.status == NOT_HERE:
        pytest.skip(result.output)
    if result.status != RIGHT:
        what = "the bug shows" if result.status == BUG else "it could not tell"
        pytest.fail(f"{what}:\n{result.output}", pytrace=False)
