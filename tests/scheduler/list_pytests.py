"""usage: list_pytests.py BUILD OUTPUT

Writes CTest's commands for every pytest test, each by itself. Only those that share a fixture of
their module stay together. A test's `needs` mark gives its cores, and says if it is a fault test.
"""

import contextlib
import io
import sys
from collections.abc import Mapping
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# CTest lists these at its end, and does not call them passed.
NOT_PASSED = "SKIP_REGULAR_EXPRESSION", "[\n][0-9]+ (skipped|xfailed) in [^\n]*\n*$"


def _command(name: str, *words: object) -> str:
    return f"{name}({' '.join(f'[==[{word}]==]' for word in words)})\n"


def _shares_a_fixture(test: pytest.Function) -> bool:
    fixtures = test._fixtureinfo.name2fixturedefs.values()
    return any(definitions[-1].scope == "module" for definitions in fixtures)


def _has_no_clock(test: pytest.Function, needs: Mapping[str, object]) -> bool:
    """Cases keep their cores, since some of them limit the time that a command may take."""
    timed = needs.get("faults") or needs.get("clock") or "browser" in test.fixturenames
    return not timed and test.nodeid.startswith(("tests/cli/", "tests/compat/"))


class Lister:
    def __init__(self, build: Path) -> None:
        self.commands: dict[str, str] = {}
        self._clocked: set[str] = set()
        environment = f"LAYERCAST={build / 'layercast'}", f"LAYERCAST_BUILD={build}"
        pytest_ = HERE / "in-own-folder", sys.executable, "-m", "pytest", "-q", "-rsxP"
        self._start = HERE / "on-own-cores", "env", f"--chdir={ROOT}", *environment, *pytest_

    def pytest_itemcollected(self, item: pytest.Function) -> None:
        selector = item.nodeid.partition("::")[0] if _shares_a_fixture(item) else item.nodeid
        name = selector.removeprefix("tests/")
        needs = next(item.iter_markers("needs"), pytest.mark.needs().mark).kwargs
        labels = [
            name.partition("/")[0],
            *(mark.args[0] for mark in item.iter_markers("bug")),
            *filter(needs.get, ("faults", "alone")),
        ]
        if not _has_no_clock(item, needs):
            self._clocked.add(name)
        if name not in self._clocked:
            labels.append("no_clock")
        self.commands[name] = (
            _command("add_test", name, *self._start, selector)
            + _command("set_tests_properties", name, "PROPERTIES", *NOT_PASSED)
            + _command("schedule", name, needs.get("cores", 2), *labels)
        )


def main(build: str, output: str) -> int:
    lister = Lister(Path(build))
    with contextlib.redirect_stdout(io.StringIO()) as said:
        status = pytest.main(["--collect-only", "-qq", str(ROOT / "tests")], plugins=[lister])
    if status:
        print(said.getvalue())
    Path(output).write_text("".join(lister.commands.values()))
    return status


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
