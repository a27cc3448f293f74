"""The tests' marks, the README's known issues and the journal name the same open bugs."""

import re

from cases.harness.case import ROOT
from cases.known import OPEN, bug_of
from cases.marks import files_by_bug

CASES = files_by_bug()
JOURNAL = {file.name.partition("-")[0]: file for file in ROOT.glob("journal/bugs/*-*.md")}


def test_the_journal_has_every_case_and_calls_the_same_bugs_open() -> None:
    assert set(map(bug_of, CASES)) <= set(JOURNAL)
    assert {bug for bug, file in JOURNAL.items() if "\nStatus: open" in file.read_text()} == OPEN


def test_every_open_bug_has_a_case() -> None:
    assert OPEN <= set(map(bug_of, CASES))


def test_the_readme_lists_exactly_the_open_bugs() -> None:
    readme = (ROOT / "README.md").read_text()
    section = readme.partition("## Known issues")[2].partition("\n## ")[0]
    assert set(re.findall(r"^- \[(\w+)\]", section, re.MULTILINE)) == OPEN
