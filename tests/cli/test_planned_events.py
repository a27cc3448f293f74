"""Events that the planner is told of."""

from pathlib import Path

import pytest

from program import Program, write_scenario

A_BREAK = """
segments = 20
packet_bytes = 100
budget = 130
spread_ms = 500
video = { layer_packets = [20, 60] }
group = [
  { name = "seats", phones = 900, target_layer = 1, loss = [0.05, 0.25] },
  { name = "bar", phones = 600, target_layer = 1, loss = 0.2, burst_ms = 15 },
]
event = [{ at_s = 8, for_s = 5, group = "bar", loss = 0.45, burst_ms = 30 }]
"""
PLANNED = "--set=event.1.planned=true"


def test_it_keeps_the_promise_and_costs_bitrate_only_while_it_lasts(
    layercast: Program, tmp_path: Path
) -> None:
    scenario = write_scenario(tmp_path, A_BREAK)
    layercast("simulate", scenario, "--out", tmp_path / "unplanned", status=1)
    verdict = layercast.json("simulate", scenario, PLANNED, "--out", tmp_path / "planned")
    (event,) = verdict["channel_events"]
    assert event["planned"] and event["groups"][1]["share"] >= 0.99

    calm, plan = layercast.json("plan", scenario), layercast.json("plan", scenario, PLANNED)
    (during,) = plan["planned_events"]
    assert during["segments"] == [[7, 13]] and 7 <= plan["limiting_segment"] < 13
    assert calm["min_budget"] < plan["min_budget"] == during["min_budget"]
    assert during["mean_kbps"] < 0.8 * calm["mean_kbps"]
    whole = 0.3 * during["mean_kbps"] + 0.7 * calm["mean_kbps"]
    assert plan["mean_kbps"] == pytest.approx(whole, rel=0.01)
    assert verdict["mean_kbps"] == pytest.approx(whole, rel=0.02)


def test_its_smallest_budget_is_the_least_that_is_accepted(
    layercast: Program, tmp_path: Path
) -> None:
    plan = ("plan", write_scenario(tmp_path, A_BREAK), PLANNED, "--set=video.variation=0.1")
    least = layercast.json(*plan, "--set=budget=60", status=3)["min_budget"]
    assert layercast.json(*plan, f"--set=budget={least}")["min_budget"] == least
    refusal = layercast.json(*plan, f"--set=budget={least - 1}", status=3)
    assert refusal["would_fit"]["shed_peaks"] is None and refusal["would_fit"]["capped"] is None


def test_a_frozen_plan_is_for_the_event_of_the_file(layercast: Program, tmp_path: Path) -> None:
    scenario, run = write_scenario(tmp_path, A_BREAK), tmp_path / "run"
    worse = (PLANNED, "--freeze", "--set=event.1.loss=0.8")
    plan, frozen = layercast.json("plan", scenario, PLANNED), layercast.json(
        "plan", scenario, *worse
    )
    assert frozen["planned_events"] == plan["planned_events"]
    assert frozen["with_bursts"]["risk"] > 0.99
    verdict = layercast.json("simulate", scenario, *worse, "--out", run, status=1)
    assert layercast.json("report", run, status=1)["groups"] == verdict["groups"]


@pytest.mark.parametrize(
    "settings, cause",
    [
        (["shed_peaks=true"], "shed_peaks"),
        (["group.bar.burst_packets=3", "event.1.burst_packets=3"], "cannot bound"),
    ],
)
def test_what_cannot_be_promised_is_refused(
    layercast: Program, tmp_path: Path, settings: list[str], cause: str
) -> None:
    options = [PLANNED, *(f"--set={setting}" for setting in settings)]
    assert cause in layercast("plan", write_scenario(tmp_path, A_BREAK), *options, status=2).stderr
