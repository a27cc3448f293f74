"""Scenarios on which a planner can be confidently wrong, each with the right result."""

import random
from pathlib import Path
from typing import Any

import pytest

from program import EXAMPLES, Program, write_scenario

OWN_FRAME = ("--set", "spread_ms=0")
BOTH_WAYS = pytest.mark.parametrize("spread", [(), OWN_FRAME], ids=["spread", "own-frame"])


def one_group(directory: Path, top: str, channel: str, target: int) -> Path:
    group = f'[[group]]\nname = "a"\nphones = 2000\ntarget_layer = {target}\n{channel}\n'
    return write_scenario(directory, f"{top}\n{group}")


def traced(directory: Path, lost: list[bool], interval_ms: int) -> str:
    (directory / "walk.txt").write_text("".join(f"{packet:d}\n" for packet in lost))
    return f'trace = {{ file = "walk.txt", format = "1-is-lost", interval_ms = {interval_ms} }}'


def at_random(packets: int, loss: float, stays: float) -> list[bool]:
    """Outages that begin with chance `loss`, and go on with chance `stays`."""
    draw = random.Random(packets)
    lost = [False]
    while len(lost) < packets:
        lost.append(draw.random() < (stays if lost[-1] else loss))
    return lost


def at_smallest_budget(layercast: Program, *plan: Any) -> tuple[str, str]:
    smallest = layercast.json("plan", *plan, "--best-effort")["min_budget"]
    return ("--set", f"budget={smallest}")


@BOTH_WAYS
def test_the_bound_holds_on_a_periodic_trace(
    layercast: Program, tmp_path: Path, spread: tuple[str, ...]
) -> None:
    sleeping = [packet % 512 < 64 for packet in range(4096 * 32)]
    top = "budget = 1\npacket_bytes = 100\nvideo.layer_packets = [38, 88]"
    scenario = one_group(tmp_path, top, traced(tmp_path, sleeping, 10), 2)
    options = (scenario, *spread, *at_smallest_budget(layercast, scenario, *spread))
    bound = layercast.json("plan", *options)["groups"][0]["worst_success"]
    share = layercast.json("simulate", *options, "--out", tmp_path / "run")["groups"][0]["share"]
    assert bound >= 0.995 and share >= bound - 0.003


@pytest.mark.parametrize("loss", [0.35, 0.45, 0.49, 0.499, 0.5])
def test_the_worst_phone_is_found_inside_its_range(
    layercast: Program, tmp_path: Path, loss: float
) -> None:
    top = "budget = 1\npacket_bytes = 16\nvideo.layer_packets = [20, 20]"
    scenario = one_group(tmp_path, top, "loss = [0.3, 0.5]\nburst_packets = 1", 2)
    options = (scenario, *at_smallest_budget(layercast, scenario))
    seat = ("--freeze", "--set", f"group.a.loss={loss}", "--out", tmp_path / "run")
    assert layercast.json("simulate", *options, *seat)["groups"][0]["share"] > 0.993


def test_advice_fits_every_segment(layercast: Program, tmp_path: Path) -> None:
    (tmp_path / "sizes.csv").write_text("layer1,layer2\n40000,400000\n150000,100000\n")
    scenario = one_group(tmp_path, 'budget = 100\nvideo.sizes = "sizes.csv"', "loss = 0.1", 2)
    advice = layercast.json("plan", scenario, status=3)["would_fit"]
    assert advice["limiting_target"] == 0 and advice["top_target"] is None
    rows = [(40000, 400000), (150000, 100000)]
    smaller = [",".join(f"{size * advice['video_share']:.0f}" for size in row) for row in rows]
    (tmp_path / "sizes.csv").write_text("\n".join(["layer1,layer2", *smaller]))
    assert layercast.json("plan", scenario)["feasible"]


@BOTH_WAYS
def test_every_budget_from_the_smallest_is_accepted_and_bitrate_does_not_fall(
    layercast: Program, tmp_path: Path, spread: tuple[str, ...]
) -> None:
    top = "budget = 1\npromise = 0.999\npacket_bytes = 64\nvideo.layer_packets = [1, 2, 2, 2, 1]"
    scenario = one_group(tmp_path, top, traced(tmp_path, at_random(20_000, 0.04, 0.6), 20), 3)
    smallest = layercast.json("plan", scenario, *spread, status=3)["min_budget"]
    sweep = ("--vary", f"budget={smallest}:{smallest + 24}:1", "--out", tmp_path / "study")
    points = layercast.json("sweep", scenario, *spread, *sweep)["points"]
    assert all(point["feasible"] and point["min_budget"] == smallest for point in points)
    best = 0.0
    for point in points:
        assert point["mean_kbps"] >= 0.995 * best
        best = max(best, point["mean_kbps"])


def test_a_mild_trace_keeps_a_strict_promise_but_claims_no_low_risk(
    layercast: Program, tmp_path: Path
) -> None:
    top = "budget = 100\npromise = 0.99999\nvideo.layer_kbps = [300]"
    scenario = one_group(tmp_path, top, traced(tmp_path, at_random(100_000, 0.01, 0.01), 10), 1)
    plan = layercast.json("plan", scenario)
    assert 41 <= plan["min_budget"] <= 47 and plan["risk"] > 0.9
    assert "too short to show a lower risk" in layercast("plan", scenario).stdout


def test_best_effort_degrades_smoothly(layercast: Program, tmp_path: Path) -> None:
    sweep = ("--vary", "group.*.burst_ms=100:500:50", "--out", tmp_path / "study")
    points = layercast.json("sweep", EXAMPLES / "long-fades.toml", *sweep)["points"]
    shares = [point["groups"][0]["predicted"] for point in points]
    assert not points[-1]["feasible"]
    assert all(0 <= before - after + 0.003 < 0.03 for before, after in zip(shares, shares[1:]))


def test_best_effort_gains_bitrate_with_the_budget(layercast: Program, tmp_path: Path) -> None:
    sweep = ("--vary", "budget=300:900:50", "--out", tmp_path / "study")
    points = layercast.json("sweep", EXAMPLES / "long-fades.toml", *sweep)["points"]
    rates = [point["mean_kbps"] for point in points]
    assert all(after >= 0.99 * before for before, after in zip(rates, rates[1:]))


def test_the_spread_is_the_least_that_serves(layercast: Program) -> None:
    def plan(*settings: str) -> Any:
        options = [word for setting in settings for word in ("--set", setting)]
        return layercast.json("plan", EXAMPLES / "long-fades.toml", *options, "--best-effort")

    chosen = plan("budget=1400")
    assert 0 < chosen["spread_ms"] < 750
    dense = ("budget=1400", "coding.scheme=systematic")
    best = plan(*dense, "spread_ms=750")["mean_kbps"]
    assert plan(*dense, f"spread_ms={chosen['spread_ms']}")["mean_kbps"] >= 0.9975 * best
    assert plan(*dense, f"spread_ms={chosen['spread_ms'] - 150}")["mean_kbps"] < 0.9975 * best
    assert plan("budget=5000")["spread_ms"] == 0
    assert plan("group.*.burst_ms=0", "budget=700")["spread_ms"] == 0


def test_neighbouring_blocks_share_no_slot(layercast: Program) -> None:
    longer = ("--set", "deadline_ms=3000", "--set", "budget=960")
    plan = layercast.json("plan", EXAMPLES / "long-fades.toml", *longer)
    owned = [slot for slot, layer in enumerate(plan["schedule"]) if layer]
    assert plan["spread_ms"] > 1000 and owned[-1] < 960 * (1000 + plan["spread_ms"]) / 1000
    assert sorted(slot % 960 for slot in owned) == list(range(960))


def test_simulcast_wins_from_the_overhead_that_is_named(layercast: Program) -> None:
    def plan(overhead: float) -> Any:
        setting = f"video.layering_overhead={overhead}"
        return layercast.json("plan", EXAMPLES / "tight-cell.toml", "--compare", "--set", setting)

    def simulcast_over_layers(overhead: float) -> float:
        rows = {row["name"]: row["min_budget"] for row in plan(overhead)["compare"]}
        return float(rows["simulcast"] / rows["layered"])

    assert simulcast_over_layers(0) > 1.3
    assert abs(simulcast_over_layers(plan(0)["simulcast_wins_at_overhead"]) - 1) < 0.015
