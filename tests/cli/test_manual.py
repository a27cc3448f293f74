"""The manual's commands print what it shows, its reference is whole, and its links hold."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from program import EXAMPLES, ROOT, Program

DOCS = ROOT / "docs"
MANUAL = [ROOT / "README.md", *sorted(DOCS.rglob("*.md"))]
# A run's stored settings have these keys, but no scenario may.
ONLY_STORED = set(
    "assumed cap cell_fades chosen independent later_ms place shorter slots slots_per_packet "
    "open_profile quantiles_db slot_by_slot spread_edge stated_budget thresholds_db".split()
)


def read(file: Path) -> str:
    return file.read_text(encoding="utf-8")


def sessions_of(page: Path) -> dict[str, str]:
    """The `console` blocks of each section, joined."""
    sessions = {}
    for number, section in enumerate(read(page).split("\n## ")):
        if blocks := re.findall(r"(?ms)^```console\n(.*?)^```", section):
            sessions[f"{page.stem}-{number}"] = "".join(blocks)
    return sessions


SESSIONS = {name: text for page in MANUAL for name, text in sessions_of(page).items()}
[REHEARSAL] = (name for name, text in SESSIONS.items() if "$ layercast run " in text)


def steps_of(session: str) -> list[tuple[str, str]]:
    """Each command, and the lines that are shown under it."""
    return re.findall(r"(?m)^\$ (.*)\n((?:(?!\$ ).*\n)*)", session.replace("\\\n", ""))


def type_in(layercast: Program, directory: Path, command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        ["bash", "-c", f"{command} 2>&1"],
        cwd=directory,
        env={**os.environ, "PATH": f"{layercast.path.parent}:{os.environ['PATH']}"},
        stdout=subprocess.PIPE,
        encoding="utf-8",
        timeout=600,
    )


def check_output(done: subprocess.CompletedProcess[str], shown: str) -> None:
    """The shown lines are among those printed, in order. Three dots stand for any text."""
    assert done.returncode == 0, done.stdout
    printed = iter(re.sub(" +", " ", done.stdout).splitlines())
    for line in filter(None, re.sub(" +", " ", shown).splitlines()):
        pattern = re.escape(line).replace(re.escape(" ..."), ".*")
        found = any(re.fullmatch(pattern, other) for other in printed)
        assert found, f"The manual shows\n{line}\nbut {done.args[-1]} prints\n{done.stdout}"


@pytest.fixture
def checkout(tmp_path: Path) -> Path:
    (tmp_path / "examples").symlink_to(EXAMPLES)
    return tmp_path


def encode_renditions(directory: Path) -> None:
    if not shutil.which("ffmpeg"):
        pytest.skip("needs the package ffmpeg")
    for name, size in ("low", "160x90"), ("high", "320x180"):
        source = f"-f lavfi -i testsrc2=size={size}:rate=10:duration=1"
        command = f"ffmpeg -nostdin -loglevel error {source} -c:v libx264 -threads 1 {name}.mp4"
        subprocess.run(command.split(), cwd=directory, check=True)


@pytest.mark.parametrize("name", [name for name in SESSIONS if name != REHEARSAL])
def test_commands_print_what_is_shown(layercast: Program, checkout: Path, name: str) -> None:
    if "$ layercast import " in SESSIONS[name]:
        encode_renditions(checkout)
    for command, shown in steps_of(SESSIONS[name]):
        check_output(type_in(layercast, checkout, command), shown)


@pytest.mark.needs(cores=4, faults=True)
def test_the_guides_rehearsal_equals_its_simulation(layercast: Program, checkout: Path) -> None:
    [(command, shown)] = steps_of(SESSIONS[REHEARSAL])
    # After a brief stall of the machine, the verdict's line goes on to name absences.
    check_output(type_in(layercast, checkout, command), shown.replace(": kept", ": kept ..."))
    simulation = command.replace(" run ", " simulate ").replace("--out rehearsal", "--out ideal")
    check_output(type_in(layercast, checkout, simulation), "")
    real, ideal = (layercast.export(checkout / run) for run in ("rehearsal", "ideal"))
    assert [row["layer"] for row in real] == [row["layer"] for row in ideal]


def test_the_guide_quotes_only_the_mhz_that_its_commands_show() -> None:
    shown = "".join(sessions_of(DOCS / "guide.md").values())
    for mhz in re.findall(r"([\d.]+) MHz", read(DOCS / "guide.md")):
        assert f"mhz = {mhz}," in shown or re.search(rf"[ (]{mhz}( MHz|  )", shown), mhz


def test_the_examples_need_the_budgets_that_are_listed(layercast: Program) -> None:
    rows = re.findall(r"(?m)^\| `(\S+\.toml)` \| ([\d,]+) \|", read(DOCS / "figures.md"))
    assert rows
    for example, slots in rows:
        assert f"{layercast.json('plan', EXAMPLES / example)['min_budget']:,}" == slots, example


def test_the_reference_has_every_option(layercast: Program) -> None:
    sections = dict(re.findall(r"(?s)\n## (.*?)\n(.*?)(?=\n## |$)", read(DOCS / "commands.md")))
    commands = re.findall(r"(?m)^  ([\w-]+)", layercast("--help").stdout.split("Subcommands:")[1])
    shared = sections.pop("Changing a scenario")
    assert set(sections) == set(commands)
    for command in commands:
        usage = layercast(command, "--help").stdout
        text = sections[command] + (shared if "SCENARIO" in usage else "")
        options = set(re.findall(r"(?m)^  (--[\w-]+)", usage))
        assert options <= {"--json", *re.findall(r"--[\w-]+", text)}, command


def test_the_reference_has_every_key() -> None:
    """The keys are those that the schema looks up, or that any table of a scenario allows."""
    source = ROOT / "src/core/scenario"
    schema, files = ("".join(map(read, (source / part).iterdir())) for part in ("schema", "file"))
    lists = re.findall(r"(?:allow_only\(|[kK]eys|keys\.end\(\),\s*)(\{[^}]*\})", schema + files)
    keys = {*re.findall(r'\["(\w+)"\]', schema), *re.findall(r'"(\w+)"', "".join(lists))}
    assert {"plan_ahead", "doppler_hz", "wrap_bits", *ONLY_STORED} <= keys
    code = re.findall(r"`+([^`]+)`+", read(DOCS / "scenario.md") + read(DOCS / "traces.md"))
    assert not keys - ONLY_STORED - set(re.findall(r"\w+", " ".join(code)))


def prose_of(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", read(page))


def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose_of(page))
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_a_heading() -> None:
    broken = []
    for page in *MANUAL, ROOT / "CHANGELOG.md", *ROOT.glob("journal/**/*.md"):
        for path, anchor in re.findall(r"\]\((?!\w+://)([^)#\s]*)#?([^)\s]*)\)", prose_of(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors_of(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not broken, "\n".join(broken)


def test_every_page_that_the_code_names_exists() -> None:
    named = {
        page.decode()
        for folder in ("bench", "cmake", "examples", "include", "packaging", "src", "tests", "web")
        for file in (ROOT / folder).rglob("*")
        if file.is_file() and "__pycache__" not in file.parts
        for page in re.findall(rb"\bdocs/[\w/-]+\.md", file.read_bytes())
    }
    assert named and not [page for page in named if not (ROOT / page).exists()]
