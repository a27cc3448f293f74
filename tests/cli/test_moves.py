"""A crowd that moves."""

import csv
from collections import Counter
from pathlib import Path

import pytest

from program import Program, write_scenario

THREE_PLACES = """
segments = 10
packet_bytes = 100
budget = 100
video = { layer_packets = [10, 30] }
group = [
  { name = "seats", phones = 100, target_layer = 2, loss = 0 },
  { name = "cellar", phones = 10, target_layer = 0, loss = 1 },
  { name = "tunnel", phones = 5, target_layer = 0, loss = 1 },
]
move = [
  { at_s = 2.5, for_s = 3.5, from = "seats", to = "cellar", share = 0.4 },
  { at_s = 4, for_s = 4, from = "seats", to = "tunnel", share = 0.6 },
  { at_s = 5, for_s = 2, from = "cellar", to = "tunnel", share = 1 },
]
"""


def places(layercast: Program, run: Path) -> list[list[str]]:
    """By segment and phone."""
    rows = list(csv.DictReader(layercast("export", run).stdout.splitlines()))
    assert all((row["layer"] == "2") == (row["group"] == "seats") for row in rows)
    return [[row["group"] for row in rows if row["segment"] == str(at)] for at in range(10)]


def test_every_output_follows_a_phone_to_its_new_group(layercast: Program, tmp_path: Path) -> None:
    scenario, run = write_scenario(tmp_path, THREE_PLACES), tmp_path / "run"
    verdict = layercast.json("simulate", scenario, "--out", run)
    seats, cellar, tunnel = verdict["groups"]
    assert [group["present"] for group in verdict["groups"]] == [640, 200, 310]
    assert [group["visitors"] for group in verdict["groups"]] == [0, 40, 70]
    assert seats["share"] == 1 and seats["viewer"]["stalls_per_hour"] == 0
    # The cellar's own phones stall once, through their move and back.
    assert cellar["viewer"]["stalls_per_hour"] == pytest.approx(3600 * 50 / 200)
    assert tunnel["viewer"]["stalls_per_hour"] == pytest.approx(3600 * 65 / 310)
    assert cellar["viewer"]["longest_stall_s"] == 10
    assert seats["viewer"]["switches_per_minute"] == pytest.approx(60 * 100 / 640)

    where = places(layercast, run)
    assert [Counter(at)["seats"] for at in where] == [100, 100, 100, 60, 0, 0, 40, 40, 100, 100]
    phone = where[3].index("cellar")
    told = layercast.json("explain", run, "--phone", phone, "--segment", 3)
    assert (where[2][phone], told["group"], told["target_layer"]) == ("seats", "cellar", 0)

    layercast("simulate", scenario, "--seed", 2, "--out", tmp_path / "other")
    assert places(layercast, tmp_path / "other")[3] != where[3]


def test_a_move_costs_no_slots(layercast: Program, tmp_path: Path) -> None:
    changes = ["group.cellar.loss=0.3", "group.cellar.burst_ms=30", "group.cellar.target_layer=1"]
    plan = ["plan", write_scenario(tmp_path, THREE_PLACES), *(f"--set={one}" for one in changes)]
    moving, still = layercast.json(*plan), layercast.json(*plan, "--set=move=")
    assert moving["min_budget"] == still["min_budget"]
    assert moving["mean_kbps"] < still["mean_kbps"]


def test_a_brief_crowd_has_the_risk_of_a_brief_run(layercast: Program, tmp_path: Path) -> None:
    """One fade in any of the ten crowded segments breaks the promise."""
    text = """
    segments = 2000
    packet_bytes = 100
    budget = 100
    video = { layer_packets = [58] }
    coding = { packets = [100] }
    group = [
      { name = "seats", phones = 100000, target_layer = 0, loss = 0 },
      { name = "gate", phones = 10, target_layer = 1, loss = 0, shared_fades = FADES },
    ]
    move = [{ at_s = 100, for_s = 10, from = "seats", to = "gate", share = 1 }]
    """.replace(
        "FADES", "{ loss = 0.05, burst_ms = 40 }"
    )
    plan = ("plan", write_scenario(tmp_path, text))
    moving = layercast.json(*plan)
    failure = 1 - moving["groups"][1]["mean_success"]
    assert moving["risk"] == pytest.approx(10 * failure, rel=0.3)
    assert layercast.json(*plan, "--set=move=")["risk"] < moving["risk"] / 100


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("move.1.share=0.5", "more than all"),
        ("move.1.to=seats", "come from"),
        ("shed_peaks=true", "fullest"),
    ],
)
def test_an_impossible_move_is_refused(
    layercast: Program, tmp_path: Path, setting: str, cause: str
) -> None:
    scenario = write_scenario(tmp_path, THREE_PLACES)
    assert cause in layercast("plan", scenario, "--set", setting, status=2).stderr
