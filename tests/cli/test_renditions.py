"""Each rung is a whole video, and a phone plays the highest that it verifies."""

import re
from pathlib import Path
from typing import Any

import pytest

from browser import Browser
from program import SMALL_CELL, Program, write_scenario

KBPS = [0, 128, 256, 512]
LADDER = (
    SMALL_CELL.replace("layer_packets = [10, 30]", f"layer_kbps = {KBPS[1:]}\nrenditions = true")
    .replace("budget = 90", "budget = 330")
    .replace("target_layer = 2", "target_layer = 3")
)


@pytest.fixture
def ladder(tmp_path: Path) -> Path:
    return write_scenario(tmp_path, LADDER)


def test_the_smallest_budget_keeps_the_promises_without_the_unwanted_rendition(
    layercast: Program, ladder: Path, tmp_path: Path
) -> None:
    least = layercast.json("plan", ladder, "--segments", 200)["min_budget"]
    tight = (ladder, "--segments", 200, "--set", f"budget={least}")
    plan = layercast.json("plan", *tight)
    assert plan["layer_kbps"] == KBPS[1:]
    assert [layer["source_packets"] for layer in plan["layers"]] == [40, 80, 160]
    assert plan["layers"][1]["packets"] == 0

    verdict = layercast.json("simulate", *tight, "--out", tmp_path / "run")
    played = [KBPS[int(row["layer"])] for row in layercast.export(tmp_path / "run")]
    assert verdict["mean_kbps"] == pytest.approx(sum(played) / len(played))
    assert verdict["mean_kbps"] == pytest.approx(plan["mean_kbps"], rel=0.02)
    assert [group["shed"]["segments"] for group in verdict["groups"]] == [0, 0]


def test_a_higher_rendition_meets_a_lower_target(
    layercast: Program, ladder: Path, tmp_path: Path
) -> None:
    only_top = ("--set", "coding.packets=[0,0,330]", "--out", tmp_path / "run")
    verdict = layercast.json("simulate", ladder, *only_top, "--set", "video.variation=0.01")
    assert verdict["verdict"] == "kept"
    assert all(group["predicted"] > 0.99 for group in verdict["groups"])
    assert {row["layer"] for row in layercast.export(tmp_path / "run")} == {"3"}


@pytest.mark.parametrize("more", ["seed=1", "video.variation=0.1"])
@pytest.mark.parametrize("fades", ["", "burst_ms = 4\n"])
def test_the_prediction_counts_the_higher_renditions(
    layercast: Program, tmp_path: Path, fades: str, more: str
) -> None:
    scenario = write_scenario(tmp_path, LADDER + fades)
    # Each of them reaches about half of the far phones.
    packets = ("--set", "budget=440", "--set", "coding.packets=[62,124,248]", "--set", more)
    words = ("simulate", scenario, *packets, "--phones", 1000, "--segments", 50)
    far = layercast.json(*words, "--out", tmp_path / "run", status=1)["groups"][1]
    assert far["share"] > 0.7 and far["predicted"] == pytest.approx(far["share"], abs=0.03)


def test_the_text_speaks_of_renditions(layercast: Program, ladder: Path, tmp_path: Path) -> None:
    varied = (ladder, "--set", "video.variation=0.1")
    told = layercast("plan", *varied).stdout
    told += layercast("plan", *varied, "--set", "budget=200", status=3).stdout
    told += layercast("simulate", *varied, "--out", tmp_path / "run").stdout
    told += layercast("explain", tmp_path / "run", "--phone", 99, "--segment", 1).stdout
    told += layercast("advise", tmp_path / "run").stdout
    assert "rendition" in told and not re.findall(r"(?i).*\blayers?\b.*", told)


def test_the_page_speaks_of_renditions(
    layercast: Program, browser: Browser, ladder: Path, tmp_path: Path
) -> None:
    layercast("simulate", ladder, "--out", tmp_path / "run")
    browser.open(tmp_path / "run/report.html")
    told = browser.text("main")
    assert "Rendition 3" in told and not re.findall(r"(?i).*\blayers?\b.*", told)


def test_compare_says_from_which_overhead_layers_lose(layercast: Program, ladder: Path) -> None:
    def plan(overhead: float) -> Any:
        setting = f"video.layering_overhead={overhead}"
        return layercast.json("plan", ladder, "--compare", "--set", setting)

    def layers_over_renditions(told: Any) -> float:
        rows = {row["name"]: row["min_budget"] for row in told["compare"]}
        return float(rows["layered"] / rows["renditions"])

    free = plan(0)
    turn = free["simulcast_wins_at_overhead"]
    assert layers_over_renditions(free) < 1 < layers_over_renditions(plan(turn + 0.1))
    assert layers_over_renditions(plan(turn)) == pytest.approx(1, abs=0.03)
    assert "take layering to cost no bitrate" in layercast("plan", ladder, "--compare").stdout


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("video.layer_kbps=[128,64,512]", "must rise"),
        ("video.variation=1", "empty"),
        ("player.hold_s=2", "does not go with renditions"),
    ],
)
def test_what_makes_no_sense_is_refused(
    layercast: Program, ladder: Path, setting: str, cause: str
) -> None:
    assert cause in layercast("plan", ladder, "--set", setting, status=2).stderr
