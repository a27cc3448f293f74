"""Makes a test of a case. Its body runs in a process of its own, and ends with an exit status."""

import functools
import importlib
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from cases.harness.case import BUG, NOT_HERE, RIGHT
from cases.known import OPEN, bug_of

HERE = Path(__file__).resolve().parent
# It only ends a case that hangs.
LIMIT_S = 900

_bodies = {}
_alone = set()


class BugShows(AssertionError):
    pass


def case(bug, cores=1):
    """Its result does not depend on the machine's speed."""
    return functools.partial(_test, bug, cores, False, False)


def fault_case(bug, cores=2, alone=False):
    """It runs in real time."""
    return functools.partial(_test, bug, cores, True, alone)


def files_by_bug():
    return {
        bug: file
        for file in HERE.glob("*/test_*.py")
        for bug in re.findall(r'^@(?:fault_)?case\("(\w+)"', file.read_text(), re.MULTILINE)
    }


def body_of(bug: str) -> Callable[[], None]:
    file = files_by_bug()[bug]
    importlib.import_module(f"cases.{file.parent.name}.{file.stem}")
    if bug in _alone:
        os.environ["CASE_IS_ALONE"] = "1"
    return _bodies[bug]


def _test(bug, cores, real_time, alone, body):
    assert bug not in _bodies, f"{bug} has two cases"
    _bodies[bug] = body
    if alone:
        _alone.add(bug)

    # In real time, an open bug may show only now and then.
    @pytest.mark.xfail(
        bug_of(bug) in OPEN, reason="a known issue", raises=BugShows, strict=not real_time
    )
    @pytest.mark.needs(cores=cores, faults=real_time, alone=alone)
    @pytest.mark.bug(bug)
    def test():
        _run(bug)

    return test


def _run(bug):
    done = subprocess.run(
        ["timeout", "--kill-after=30", str(LIMIT_S), sys.executable, "-B", HERE / "try", bug],
        env=os.environ | {"CASE_KEEP": "1"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    if done.returncode in (RIGHT, NOT_HERE) or (done.returncode == BUG and bug_of(bug) in OPEN):
        for folder in re.findall(r"^its files are in (.*)", done.stdout, re.MULTILINE):
            shutil.rmtree(folder, ignore_errors=True)
    if done.returncode == NOT_HERE:
        pytest.skip(done.stdout)
    if done.returncode == BUG:
        raise BugShows(f"{bug} shows:\n{done.stdout}")
    if done.returncode != RIGHT:
        pytest.fail(f"{bug} could not tell:\n{done.stdout}", pytrace=False)
    print(done.stdout)  # Its figure shows how narrowly it passed.
