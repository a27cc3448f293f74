"""A group that is promised nothing has no share on target, in any output."""

import csv
from pathlib import Path

import pytest

from program import SMALL_CELL, Program, write_scenario

DEAD_SEATS = """
[[group]]
name = "dead"
phones = 50
target_layer = 0
coverage = 0.5
loss = [0.99, 1]

[[event]]
at_s = 0.5
for_s = 0.5
group = "dead"
loss = 1
"""


@pytest.fixture
def scenario(tmp_path: Path) -> Path:
    return write_scenario(tmp_path, SMALL_CELL + DEAD_SEATS)


def rows_of(text: str, name: str) -> list[list[str]]:
    return [line.split(name)[1].split() for line in text.splitlines() if name + " " in line]


def test_a_plan_predicts_none(layercast: Program, scenario: Path) -> None:
    text = layercast("plan", scenario).stdout
    assert rows_of(text, "dead (best 50%)") == [["50", "0", "-", "-", "0"]]
    dead = layercast.json("plan", scenario)["groups"][-1]
    assert [value for key, value in dead.items() if "success" in key] == [None] * 4


def test_a_verdict_measures_none(layercast: Program, scenario: Path, tmp_path: Path) -> None:
    text = layercast("simulate", scenario, "--out", tmp_path / "run").stdout
    assert "Every group with a target layer" in text
    rows = rows_of(text, "dead") + rows_of(text, "outside coverage")
    assert len(rows) >= 3 and "%" not in str(rows)
    verdict = layercast.json("report", tmp_path / "run")
    near, _, dead = verdict["groups"]
    assert near["share"] >= 0.99
    assert dead["predicted"] is None and dead["confidence_interval"] is None
    parts = [dead[key] for key in ("worst_seats", "outside_coverage", "outside_events")]
    for counts in dead, *parts, verdict["channel_events"][0]["groups"][-1]:
        assert counts["present"] > 0
        assert counts["share"] is None and counts["share_of_scheduled"] is None


def test_a_sweep_leaves_its_cells_empty(layercast: Program, scenario: Path, tmp_path: Path) -> None:
    options = ("--vary=group.near.target_layer=0,2", "--set=group.far.target_layer=0")
    out = tmp_path / "study"
    text = layercast("sweep", scenario, *options, "--simulate", "--compare", "--out", out).stdout
    assert [line.count("%") for line in text.splitlines() if line.endswith("kept")] == [0, 2]
    nobody, some = csv.DictReader((out / "sweep.csv").read_text().splitlines())
    for field in "worst_success", "predicted", "measured", "measured_low", "measured_high":
        assert some[f"groups.dead.{field}"] == nobody[f"groups.near.{field}"] == ""
        assert float(some[f"groups.near.{field}"]) > 0.9
    assert nobody["compare.layered.worst_success"] == ""
    assert float(some["compare.layered.worst_success"]) >= 0.995
