"""CI lists the limits that tests came near."""

import subprocess
from pathlib import Path

import pytest

from promises import margins
from promises.schema import REPOSITORY


def test_those_over_half_used_are_listed_once_with_the_narrowest_first(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    file = tmp_path / "margins"
    monkeypatch.setenv("LAYERCAST_MARGINS", str(file))
    monkeypatch.setenv("LAYERCAST_TEST", "it")
    for what, used in ("wide", 5), ("near", 6), ("near", 7), ("near", 1), ("nearer", 9):
        margins.note(what, used, 10)
    listing = [REPOSITORY / ".ci/margins", file, tmp_path / "none"]
    lines = subprocess.check_output(listing, text=True).splitlines()
    assert [line.partition(", at test_margins.py:")[0] for line in lines] == [
        "Limits that were over half used: 2",
        "  90%  9.000 of 10.000  it: nearer",
        "  70%  7.000 of 10.000  it: near",
    ]
