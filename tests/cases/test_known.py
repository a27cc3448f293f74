"""The tests' marks, the known issues and the journal name the same open bugs."""

import re

from cases.harness.case import ROOT
from cases.known import OPEN, bug_of
from cases.marks import files_by_bug

CASES = files_by_bug()
JOURNAL = {file.name.partition("-")[0]: file for file in ROOT.glob("journal/bugs/*-*.md")}
KNOWN_ISSUES = (ROOT / "docs/known-issues.md").read_text()


def test_the_journal_has_every_case_and_calls_the_same_bugs_open() -> None:
    assert set(map(bug_of, CASES)) <= set(JOURNAL)
    assert {bug for bug, file in JOURNAL.items() if "\nStatus: open\n" in file.read_text()} == OPEN


def test_every_bug_has_a_known_status() -> None:
    status = re.compile(r"\nStatus: (fixed|open|open, with no case)\n")
    assert [bug for bug, file in JOURNAL.items() if not status.search(file.read_text())] == []


def test_every_open_bug_has_a_case() -> None:
    assert OPEN <= set(map(bug_of, CASES))


def test_the_journal_lists_exactly_the_open_bugs_with_no_case() -> None:
    listed = re.findall(r"\[(\w+)\]\(bugs/", (ROOT / "journal/open-bugs.md").read_text())
    marked = [bug for bug, file in JOURNAL.items() if "open, with no case\n" in file.read_text()]
    assert sorted(listed) == sorted(marked)


def bugs_in(text: str) -> list[str]:
    return sorted(re.findall(r"^- \[(\w+)\]", text, re.MULTILINE))


def test_the_known_issues_are_exactly_the_open_bugs() -> None:
    assert bugs_in(KNOWN_ISSUES) == sorted(OPEN)


def test_the_readme_repeats_exactly_those_that_lose_data_or_give_a_wrong_answer() -> None:
    gravest = re.findall(r"(?s)\n## (?:Lost data|Wrong answers)\n(.*?)(?=\n## |$)", KNOWN_ISSUES)
    section = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
    assert sorted(re.findall(r"\b[A-Z]+\d+\b", section)) == bugs_in("\n".join(gravest))
