"""What scripts rely on in every command: numbers, streams, exit statuses and JSON."""

import json
import os
from pathlib import Path

import pytest

from program import ROOT, Program, write_scenario


@pytest.fixture
def run(layercast: Program, tmp_path: Path) -> Path:
    layercast("simulate", write_scenario(tmp_path), "--out", tmp_path / "a run")
    return tmp_path / "a run"


def test_a_number_with_zeros_in_front_is_decimal(layercast: Program, run: Path) -> None:
    assert layercast.json("explain", run, "--phone", "010", "--segment", "00")["phone"] == 10


@pytest.mark.parametrize("seed", ["-1", "", "0x10", "1e3", "1,000", str(2**64)])
def test_what_is_no_whole_number_is_refused(layercast: Program, tmp_path: Path, seed: str) -> None:
    told = layercast("plan", write_scenario(tmp_path), "--seed", seed, status=2).stderr
    assert "--seed" in told and seed in told


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("plan missing.toml", "missing.toml"),
        ("plan scenario.toml --misspelt", "--misspelt"),
        ("simulate scenario.toml", "--out is required"),
        ("simulate scenario.toml --out scenario.toml/run", "scenario.toml is not a directory"),
        ("run scenario.toml --out run --set group.far.loss=20", "group.far.loss"),
        ("report .", "holds no run"),
        ("sweep scenario.toml --vary budget --out study", "--vary budget"),
        ("fit missing.txt --format 1-is-lost --interval-ms 10", "missing.txt"),
    ],
)
def test_a_failure_is_one_json_object_too(
    layercast: Program, tmp_path: Path, words: str, cause: str
) -> None:
    write_scenario(tmp_path)
    done = layercast(*words.split(), "--json", cwd=tmp_path, status=2)
    failure = json.loads(done.stdout)
    assert cause in failure["error"] and failure["exit_status"] == 2
    assert failure["error"] in done.stderr
    assert layercast(*words.split(), cwd=tmp_path, status=2).stdout == ""


def test_a_failure_after_the_result_adds_no_second_object(layercast: Program, run: Path) -> None:
    (run / "report.html").unlink()
    (run / "report.html").mkdir()
    assert layercast.json("report", run, status=4)["verdict"] == "kept"


def test_closed_standard_error_costs_nothing_and_closed_output_is_a_failure(
    layercast: Program, tmp_path: Path
) -> None:
    with_notes = ("plan", ROOT / "examples/measured-venue/venue.toml", "--segments", 1)
    assert layercast.json(*with_notes, preexec_fn=lambda: os.close(2))["feasible"]
    closed = layercast("plan", write_scenario(tmp_path), preexec_fn=lambda: os.close(1), status=4)
    assert "standard output" in closed.stderr


def test_a_note_that_cannot_be_written_costs_nothing(layercast: Program) -> None:
    with_notes = ("plan", ROOT / "examples/measured-venue/venue.toml", "--segments", 1)
    with open("/dev/full", "wb") as full:
        assert layercast.json(*with_notes, preexec_fn=lambda: os.dup2(full.fileno(), 2))["feasible"]


@pytest.mark.parametrize("flag", ["--json=true", "--json=1"])
def test_json_that_is_asked_for_by_a_value_tells_of_a_failure_too(
    layercast: Program, flag: str
) -> None:
    assert json.loads(layercast("plan", "missing.toml", flag, status=2).stdout)["exit_status"] == 2
    assert layercast("plan", "missing.toml", "--json=false", status=2).stdout == ""
