"""The guide's commands give its figures, the manual stays short, and its links lead somewhere."""

import os
import re
import subprocess
from pathlib import Path

from program import EXAMPLES, ROOT, Program

DOCS = ROOT / "docs"
GUIDE = (DOCS / "guide.md").read_text(encoding="utf-8")
MOST_WORDS = 14_000


def blocks(language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", GUIDE, re.MULTILINE | re.DOTALL)


def follow_the_guide(layercast: Program, directory: Path) -> list[str]:
    """What each block of commands prints."""
    (directory / "examples").symlink_to(EXAMPLES)
    environment = {**os.environ, "PATH": f"{layercast.path.parent}:{os.environ['PATH']}"}
    printed = []
    for block in blocks("sh"):
        done = subprocess.run(
            ["bash", "-ec", block], cwd=directory, env=environment, capture_output=True, text=True
        )
        # On a busy machine a rehearsal misses deadlines, and says so.
        statuses = (0, 1) if block.startswith("layercast run ") else (0,)
        assert done.returncode in statuses, block + done.stdout + done.stderr
        printed.append(done.stdout)
    return printed


def figures(text: str, pattern: str, scale: float = 1) -> list[str]:
    """The number at each # of the pattern, to two digits."""
    found = re.search(pattern.replace("#", r"(\d[\d,]*(?:\.\d+)?)"), text)
    assert found, f"no {pattern!r} in:\n{text}"
    numbers = (scale * float(number.replace(",", "")) for number in found.groups())
    return [f"{float(f'{number:.2g}'):,g}" for number in numbers]


def test_the_commands_of_the_guide_give_its_figures(layercast: Program, tmp_path: Path) -> None:
    fit, plan, chosen, trial, player, rehearsal = follow_the_guide(layercast, tmp_path)
    viewer = r"concourse +# \([\d.]+\) +# s +[\d.]+ s +#"
    claims = [
        ("loses {}% of its packets", figures(fit, "loss = #", 100)),
        ("outages of up to {} ms", figures(fit, "# ms at most")),
        ("they average {} Mbit/s", figures(plan, "/ # kbit/s", 0.001)),
        ("a *budget* of {} slots", figures(plan, "Smallest budget: #")),
        ("{}% of the carrier, or **{} MHz**", figures(plan, "#% of the carrier, or # MHz")),
        ("alone would need {} slots", figures(plan, "Peak budget: #")),
        *(
            ("| {} | {}% |", figures(plan, rf"\n{name} +# +#%"))
            for name in ("layered", "simulcast", "one-stream", "block-fec")
        ),
        ("an overhead of {}%", figures(plan, "an overhead of #%")),
        ("above {} phones", figures(plan, "above # phones")),
        ("once that costs {}% more", figures(plan, "layering_overhead of #", 100)),
        ("without HD in {} of the 600", figures(chosen, r"\nstands +segments? .*  # +\d+\n")),
        ("up to {} times as large", figures(chosen, "up to # times their size")),
        ("missing one is {}%", figures(chosen, "misses a promise: #", 100)),
        (
            "stalls {} times an hour, for {} s on average, and switches quality {} times",
            figures(trial, viewer),
        ),
        ("lasts {1} s, and the phone switches {2} times", figures(player, viewer)),
    ]
    prose = " ".join(GUIDE.split())
    right = (claim.format(*numbers) for claim, numbers in claims)
    lacking = [claim for claim in right if claim not in prose]
    assert not lacking, "docs/guide.md should say:\n" + "\n".join(lacking)
    assert "is too short to show a lower risk" in chosen
    assert trial.startswith("Match day: kept\n") and player.startswith("Match day: kept\n")
    assert "tower-1: kill" in rehearsal and (tmp_path / "rehearsal/report.html").exists()


def test_the_guide_shows_the_scenario_that_it_runs() -> None:
    comment, scenario = (EXAMPLES / "measured-venue/match.toml").read_text().split("\n", 1)
    assert blocks("toml") == [scenario] and "made up" in comment


def test_the_guide_and_the_reference_stay_short() -> None:
    pages = [DOCS / "guide.md", *(DOCS / "reference").glob("*.md")]
    assert sum(len(page.read_text(encoding="utf-8").split()) for page in pages) < MOST_WORDS


def prose_of(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text(encoding="utf-8"))


def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose_of(page))
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_a_heading() -> None:
    broken = []
    for page in (*ROOT.glob("*.md"), *DOCS.rglob("*.md"), *(ROOT / "journal").glob("*.md")):
        for path, anchor in re.findall(r"\]\((?!\w+://)([^)#\s]*)#?([^)\s]*)\)", prose_of(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors_of(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not broken, "\n".join(broken)


def test_every_page_that_the_code_names_exists() -> None:
    folders = ("bench", "examples", "include", "packaging", "src", "tests", "web")
    named = {
        page.decode()
        for folder in folders
        for file in (ROOT / folder).rglob("*")
        if file.is_file() and file.suffix != ".pyc"
        for page in re.findall(rb"\b(?:docs|journal)/[\w/.-]+\.md", file.read_bytes())
    }
    assert named and not [page for page in named if not (ROOT / page).exists()]
