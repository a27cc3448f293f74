"""On a standard carrier, a group that names no delay profile is promised its target under each."""

import json
from pathlib import Path

import pytest

from browser import DESKTOP, Browser
from program import Program, write_scenario

PROFILES = ("flat", "tdl-a30", "tdl-b100", "tdl-c300")
# At 20 dB, the reference loses 5.0% of the slots under either, and under 2% under the others.
NEARLY_FLAT = ("flat", "tdl-a30")
ROAD = """
carrier = { standard = "lte-broadcast", mhz = 10, mcs = [9] }
segments = 4
segment_ms = 200
deadline_ms = 200
promise = 0.95
video.layer_kbps = [300]

[[group]]
name = "road"
phones = 100
target_layer = 1
sinr_db = 11
fading = { doppler_hz = 100 }
"""


def named(profile: str) -> str:
    return f"--set=group.road.fading.profile={profile}"


def test_the_plan_holds_under_each_and_says_what_naming_one_saves(
    layercast: Program, tmp_path: Path
) -> None:
    """Y17"""
    file = write_scenario(tmp_path, ROAD)
    plan = layercast.json("plan", file)
    needs = {each: layercast.json("plan", file, named(each))["min_budget"] for each in PROFILES}
    (group,) = plan["groups"]
    assert group["profile_is_open"] and needs[group["profile"]] == max(needs.values())
    assert plan["min_budget"] == pytest.approx(max(needs.values()), abs=1)
    assert plan["min_budget"] > 1.2 * needs["flat"]

    said = {(row["profile"], row["antennas"]): row["min_budget"] for row in plan["if_named"]}
    assert {each: said[each, None] for each in PROFILES} == pytest.approx(needs, abs=2)
    with_two = layercast.json("plan", file, named("tdl-b100"), "--set=group.road.antennas=2")
    assert said["tdl-b100", 2] == pytest.approx(with_two["min_budget"], abs=2)
    assert with_two["if_named"] == [] and not with_two["groups"][0]["profile_is_open"]
    assert f"needs most: {group['profile']} for road" in layercast("plan", file).stdout


def test_the_headroom_holds_under_each(layercast: Program, tmp_path: Path) -> None:
    """Flat fading needs most at 20 dB, and the notches cost more once the SINR has fallen."""
    text = ROAD.replace("sinr_db = 11", "sinr_db = 20").replace("= 100 }", "= 20 }")
    file = write_scenario(tmp_path, text)
    (group,) = layercast.json("plan", file)["groups"]
    assert group["profile"] in NEARLY_FLAT
    fallen = f"--set=group.road.sinr_db={20 - group['headroom']['sinr_db']}"
    shares: dict[str, float] = {}
    for each in PROFILES:
        truth = layercast.json("plan", file, "--freeze", fallen, named(each))["with_bursts"]
        shares[each] = truth["groups"][0]["mean_success"]
    assert min(shares.values()) == pytest.approx(0.96, abs=0.02)
    assert min(shares.values()) < shares[group["profile"]]


def test_a_sweep_and_its_runs_name_the_profile_that_phones_met(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    file = write_scenario(tmp_path, ROAD)
    options = (
        "--vary",
        "group.road.sinr_db=20,11",
        "--simulate",
        "--out",
        tmp_path / "o",
    )
    points = layercast.json("sweep", file, *options)["points"]
    strong, weak = (point["groups"][0]["profile"] for point in points)
    assert strong in NEARLY_FLAT and weak == "tdl-c300"
    run = tmp_path / "o/points/2"
    (group,) = json.loads((run / "run.json").read_text())["scenario"]["group"]
    assert (group["fading"]["profile"], group["fading"]["open_profile"]) == ("tdl-c300", True)
    layercast("report", run)
    browser.open(run / "report.html", DESKTOP)
    assert "needs most: tdl-c300 for road" in " ".join(browser.texts("body"))
