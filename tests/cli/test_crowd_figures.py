"""Each figure counts a segment by the phones that a group then has."""

import re
from pathlib import Path
from typing import Any

import pytest

from program import Program, write_scenario

A_RUSH = """
segments = 40
spread_ms = 0
packet_bytes = 100
budget = 100
video = { layer_packets = [20] }
group = [
  { name = "seats", phones = 300, target_layer = 1, loss = 0 },
  { name = "gate", phones = 10, target_layer = 1, loss = 0 },
]
move = [{ at_s = 14, for_s = 4, from = "seats", to = "gate", share = 1 }]
"""
# The share of the gate's outcomes that lie outside the move.
CALM = 360 / 1600


def unicast(plan: dict[str, Any]) -> Any:
    return next(row for row in plan["compare"] if row["name"] == "unicast")


def test_the_predicted_share_follows_the_crowd_into_an_event(
    layercast: Program, tmp_path: Path
) -> None:
    outage = '--set=event=[{at_s=14, for_s=4, group="gate", loss=1, planned=true}]'
    scenario, run = write_scenario(tmp_path, A_RUSH), tmp_path / "run"
    verdict = layercast.json("simulate", scenario, outage, "--best-effort", "--out", run, status=1)
    gate = verdict["groups"][1]
    assert gate["predicted"] == pytest.approx(CALM) == gate["share"]


def test_unicast_pays_for_the_place_where_a_phone_is(layercast: Program, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, A_RUSH)
    plan = layercast.json("plan", scenario, "--compare", "--set=group.gate.loss=0.5")
    assert unicast(plan)["min_budget"] == 310 * 40


def test_unicast_sends_each_phone_its_own_stream(layercast: Program, tmp_path: Path) -> None:
    text = """
    budget = 100
    stream = [{ name = "main", layer_kbps = [80] }, { name = "goal", layer_kbps = [240] }]
    [[group]]
    name = "seats"
    phones = 2
    watches = { main = 0.5, goal = 0.5 }
    target_layer = 1
    loss = 0
    """
    plan = layercast.json("plan", write_scenario(tmp_path, text), "--compare")
    assert unicast(plan)["mean_kbps"] == pytest.approx(160)


@pytest.mark.parametrize(
    "events", [[], ['--set=event=[{at_s=13, for_s=10, group="gate", loss=0.01, planned=true}]']]
)
def test_the_plan_knows_that_a_crowd_meets_the_peaks(
    layercast: Program, tmp_path: Path, events: list[str]
) -> None:
    (tmp_path / "sizes.csv").write_text("layer1\n" + "2000\n" * 14 + "9000\n" * 4 + "2000\n" * 22)
    scenario = write_scenario(tmp_path, A_RUSH.replace("layer_packets = [20]", 'sizes="sizes.csv"'))
    gate = layercast.json("plan", scenario, "--set=coding.packets=50", *events)["groups"][1]
    assert gate["mean_success"] == pytest.approx(CALM, abs=0.001)
    assert gate["worst_success"] <= gate["mean_success"]


def test_a_brief_crowd_has_the_interval_of_a_brief_run(layercast: Program, tmp_path: Path) -> None:
    """The fades are too rare to be met, but one would cost a quarter of the outcomes."""
    fades = "--set=group.gate.shared_fades={loss=1e-6, burst_ms=250}"
    simulate = ("simulate", write_scenario(tmp_path, A_RUSH), fades)
    runs = {
        "moving": ["--set=group.gate.phones=1"],
        "brief": ["--set=move=", "--set=group.gate.phones=301", "--segments=4"],
    }
    moving, brief = (
        layercast.json(*simulate, *options, "--out", tmp_path / name)["groups"][1]
        for name, options in runs.items()
    )
    assert moving["confidence_interval"] == pytest.approx(brief["confidence_interval"], abs=0.02)


def test_the_reports_headroom_is_not_that_of_an_events_plan(
    layercast: Program, tmp_path: Path
) -> None:
    options = (
        write_scenario(tmp_path, A_RUSH),
        "--set=video.layer_packets=[10, 30]",
        "--set=group.seats.target_layer=2",
        "--set=group.*.loss=0.1",
        '--set=event=[{at_s=0, for_s=4, group="gate", loss=0.6, planned=true}]',
    )
    planned = [group["headroom"]["loss"] for group in layercast.json("plan", *options)["groups"]]
    layercast("simulate", *options, "--out", tmp_path / "run")
    page = (tmp_path / "run" / "report.html").read_text()
    shown = re.findall(r'"headroom":\{[^}]*?"loss":([0-9.]+)', page)
    assert [float(loss) for loss in shown] == pytest.approx(planned, abs=0.005)


def test_no_row_of_a_comparison_is_held_to_an_events_bearers(
    layercast: Program, tmp_path: Path
) -> None:
    modes = """
    mode = [{ name = "slow", packet_bytes = 50 }, { name = "fast", packet_bytes = 100 }]
    coding = { bearers = "fixed" }
    """
    text = A_RUSH.replace("packet_bytes = 100", modes).replace("layer_packets", "layer_kbps")
    plan = ("plan", write_scenario(tmp_path, text), "--compare")
    event = '--set=event=[{at_s=3, for_s=4, group="*", loss=0, mode_loss={fast=1}, planned=true}]'
    struck, calm = layercast.json(*plan, event), layercast.json(*plan)
    assert (struck["min_budget"], calm["min_budget"]) == (50, 25)
    assert struck["compare"] == calm["compare"]
