"""Costs as a share of a carrier, and beside block FEC and unicast."""

import csv
import json
import math
from pathlib import Path
from statistics import fmean

import pytest

from browser import DESKTOP, PHONE, Browser
from program import Program, write_scenario

CROWD = """
video.layer_kbps = [400, 1200]
group = [
  { name = "near", phones = 300, target_layer = 2, loss = 0.1 },
  { name = "far", phones = 100, target_layer = 1, loss = [0.2, 0.4], burst_ms = 40 },
]
"""
LTE = 'carrier = { standard = "lte-broadcast", mhz = 10, mcs = [9, 20] }' + CROWD
SEATS = """
carrier = { standard = "lte-broadcast", mhz = 10, mcs = [4, 20] }
segments = 4
segment_ms = 200
video.layer_kbps = [200, 1000]

[[group]]
name = "stands"
phones = 400
target_layer = 1
sinr_db = [0, 20]
fading = false
coverage = 0.8
"""
DRIFT = """
carrier = { standard = "lte-broadcast", mhz = 10, mcs = [4, 14], packet_slots = 1 }
overhead_bytes = 124
video.layer_kbps = [300, 1000]
coding.mode = ["mcs-4", "mcs-14"]

[[group]]
name = "stands"
phones = 2000
target_layer = 1
sinr_db = [11, 30]
fading = { doppler_hz = 2 }
drift_db = 3
"""
BEARERS = ("--set", "coding.mode=['mcs-4','mcs-20']")


@pytest.fixture
def cell(tmp_path: Path) -> Path:
    return write_scenario(tmp_path, "carrier = { slots_per_s = 400, mhz = 5 }" + CROWD)


def test_the_smallest_budget_is_a_share_of_the_carrier(layercast: Program, cell: Path) -> None:
    plan = layercast.json("plan", cell, "--set", "segment_ms=500")
    assert plan["budget"] == 200
    assert plan["carrier_share"] == pytest.approx(plan["min_budget"] / 200)
    assert plan["mhz"] == pytest.approx(5 * plan["carrier_share"])
    text = layercast("plan", cell, "--set", "segment_ms=500").stdout
    given, smallest = text.splitlines()[:2]
    assert "(5 MHz, 100.0% of the carrier)" in given
    assert f"({plan['mhz']:.3g} MHz, {plan['carrier_share']:.1%} of the carrier)" in smallest
    for layer in plan["layers"]:
        overhead = layer["packets"] / layer["source_packets"] - 1
        assert layer["fec_overhead"] == pytest.approx(overhead) and f"{overhead:.1%}" in text


def test_a_carrier_that_is_too_small_is_told_the_rate_that_would_do(
    layercast: Program, cell: Path
) -> None:
    small = (cell, "--set", "segment_ms=300", "--set", "carrier.slots_per_s=150")
    plan = layercast.json("plan", *small, status=3)
    assert plan["carrier_share"] > 1
    rate = math.ceil(1000 * plan["min_budget"] / 300)
    offer = f"with carrier.slots_per_s = {rate} and carrier.mhz = "
    assert offer in layercast("plan", *small, status=3).stdout
    assert layercast.json("plan", *small, "--set", f"carrier.slots_per_s={rate}")["feasible"]


def test_a_standard_is_offered_the_least_subframes_and_mhz_that_fit(
    layercast: Program, tmp_path: Path
) -> None:
    scenario = LTE.replace("mcs = [9, 20]", "mcs = 9, subframes = 2")
    file = write_scenario(tmp_path, scenario)
    offers = layercast.json("plan", file, status=3)["would_fit"]
    for key, step in (("subframes", 1), ("mhz", 5)):
        layercast("plan", file, "--set", f"carrier.{key}={offers[key]}")
        layercast("plan", file, "--set", f"carrier.{key}={offers[key] - step}", status=3)
    piped = ("/dev/stdin", "--set", "budget=200", "--out", tmp_path / "run")
    text = layercast("simulate", *piped, input=scenario, status=3).stdout
    assert f"carrier.subframes = {offers['subframes']}, without budget\n" in text
    assert f"carrier.mhz = {offers['mhz']}, without budget\n" in text
    assert "budget =" not in text


def test_no_budget_beyond_the_carrier_is_offered(layercast: Program, tmp_path: Path) -> None:
    file = write_scenario(tmp_path, DRIFT.replace('coding.mode = ["mcs-4", "mcs-14"]', ""))
    text = layercast("plan", file, "--set", "carrier.subframes=1", status=3).stdout
    assert "The smallest budget sends layer 1 in" in text
    assert "budget=" not in text


def test_a_refusal_names_the_seat_that_no_mode_reaches(layercast: Program, tmp_path: Path) -> None:
    deaf = ("--set", "group.stands.sinr_db=[-10,20]", "--set", "group.stands.coverage=1")
    text = layercast("plan", write_scenario(tmp_path, SEATS), *deaf, status=3).stdout
    assert "seat of stands has -10.0 dB, and the sturdiest mode needs 2.5 dB" in text
    assert "longer deadline" not in text


def test_each_layer_has_the_seats_above_its_threshold(layercast: Program, tmp_path: Path) -> None:
    file = write_scenario(tmp_path, SEATS.replace("[4, 20]", "[4, 20], packet_slots = 1"))
    plan = layercast.json("plan", file, *BEARERS, "--seats", tmp_path / "seats.csv")
    seats = list(csv.DictReader((tmp_path / "seats.csv").read_text().splitlines()))
    rows = [line.split() for line in layercast("plan", file, *BEARERS).stdout.splitlines()[5:7]]
    for index, (layer, threshold) in enumerate(zip(plan["layers"], (2.5, 15.9))):
        share = layer["seat_share"]
        assert share == pytest.approx(fmean(int(seat["layer"]) > index for seat in seats))
        above = fmean(float(seat["sinr_db"]) > threshold for seat in seats)
        assert share == pytest.approx(above, abs=0.03)
        assert rows[index][1] == layer["mode"]
        assert float(rows[index][-1][:-1]) == pytest.approx(100 * share, abs=0.011)


def test_seats_play_a_rendition_above_one_that_is_not_sent(
    layercast: Program, tmp_path: Path
) -> None:
    """S340"""
    settings = ("video.renditions=true", "coding.packets=[0,20]", "group.stands.sinr_db=20")
    words = (*BEARERS, *(f"--set={each}" for each in settings))
    plan = layercast.json("plan", write_scenario(tmp_path, SEATS), *words)
    assert [layer["seat_share"] for layer in plan["layers"]] == [1, 1]
    assert plan["groups"][0]["headroom"]["sinr_db"] == pytest.approx(20 - 15.9, abs=0.3)


@pytest.mark.parametrize("weaker", ["carrier.margin_db=5", "group.stands.sinr_db=13"])
def test_a_frozen_plan_breaks_on_a_weaker_signal_and_is_advised_a_sturdier_bearer(
    layercast: Program, tmp_path: Path, weaker: str
) -> None:
    """S341 and S343"""
    words = ("simulate", write_scenario(tmp_path, SEATS.replace("[0, 20]", "18")), "--set", weaker)
    layercast(*words, "--freeze", "--out", tmp_path / "frozen", status=1)
    advice = json.loads(layercast("advise", tmp_path / "frozen").stdout)
    assert advice["budget"] == 120
    layercast(*words, *(f"--set={each}" for each in advice["settings"]), "--out", tmp_path / "next")


def test_advice_for_an_event_names_the_bearers_of_its_packets(
    layercast: Program, tmp_path: Path
) -> None:
    """S343"""
    event = '[[event]]\nat_s = 0\nfor_s = 9\ngroup = "stands"\nloss = 0.7\n'
    scenario = SEATS.replace("[0, 20]", "18").replace("segments = 4", "segments = 4\nbudget = 16")
    words = ("simulate", write_scenario(tmp_path, scenario + event))
    layercast(*words, "--out", tmp_path / "struck", status=1)
    settings = json.loads(layercast("advise", tmp_path / "struck").stdout)["settings"]
    assert 'coding.mode=["mcs-20","mcs-20"]' in settings
    layercast(*words, *(f"--set={each}" for each in settings), "--out", tmp_path / "next")


def test_the_page_leads_with_mhz_and_bearers_and_draws_quality_against_sinr(
    layercast: Program, browser: Browser, tmp_path: Path
) -> None:
    others = '[[group]]\nname = "boxes"\nphones = 20\ntarget_layer = 2\nloss = 0.05\n'
    file = write_scenario(tmp_path, SEATS + others)
    plan = layercast.json("plan", file, *BEARERS)
    layercast("simulate", file, *BEARERS, "--out", tmp_path / "run")
    for screen in (PHONE, DESKTOP):
        browser.open(tmp_path / "run/report.html", screen)
        assert browser.clipped() == []
    assert browser.bottom_of("header table") < DESKTOP[1]
    figures = browser.texts("header .figures > div")
    assert figures[:2] == [f"The promises need{plan['mhz']:.3g} MHz", "This run had6 MHz"]
    for index, layer in enumerate(plan["layers"]):
        cells = browser.texts(f"header tbody tr:nth-child({index + 1}) td")
        _, mode, overhead, seats, sinr = cells
        # The seats lie evenly from 0 to 20 dB.
        assert float(sinr.removesuffix(" dB")) == pytest.approx(
            20 - 20 * layer["seat_share"], abs=1
        )
        assert mode == layer["mode"]
        assert float(overhead[:-1]) == pytest.approx(100 * layer["fec_overhead"], abs=0.06)
        assert float(seats[:-1]) == pytest.approx(100 * layer["seat_share"], abs=0.11)

    assert {"Quality against SINR", "Quality against loss"} <= set(browser.texts("section > h2"))
    assert "Mean SINR, dB" in browser.texts(".chart text")
    stands = browser.data()["groups"][0]
    assert len(stands["bands"]) == 10
    for points in (stands["curve"], stands["bands"]):
        for low, high, kbps in ((4, 14, 200), (17, 30, 1000)):
            rates = [point["mean_kbps"] for point in points if low < point["sinr_db"] < high]
            assert rates and rates == pytest.approx([kbps] * len(rates), rel=0.01)
    assert stands["curve"][0]["mean_kbps"] == pytest.approx(0, abs=1)
    fall = plan["groups"][0]["headroom"]["sinr_db"]
    assert browser.rows("What the plan would survive")[0][-1] == f"{fall:.1f} dB"


def test_a_layer_that_nobody_is_promised_gets_the_bearer_that_most_seats_hear(
    layercast: Program, tmp_path: Path
) -> None:
    file = write_scenario(tmp_path, SEATS.replace("[4, 20]", "[4, 9, 20]"))
    free = layercast.json("plan", file, "--set", "coding.bearers=free")
    fixed = layercast.json("plan", file)
    assert fixed["mean_kbps"] == pytest.approx(free["mean_kbps"], rel=0.01)
    lean = layercast.json("plan", file, "--set", f"budget={fixed['min_budget']}")
    assert lean["min_budget"] == fixed["min_budget"] == free["min_budget"]


@pytest.mark.parametrize("budget", [520, 560])
def test_spare_slots_carry_a_further_layer_under_drift(
    layercast: Program, tmp_path: Path, budget: int
) -> None:
    plan = layercast.json("plan", write_scenario(tmp_path, DRIFT), "--set", f"budget={budget}")
    assert plan["mean_kbps"] > 700


def test_the_margin_of_a_sample_under_drift_leaves_room_for_a_further_layer(
    layercast: Program, tmp_path: Path
) -> None:
    """S342"""
    file = write_scenario(tmp_path, DRIFT.replace("[11, 30]", "[10, 30]"))
    assert layercast.json("plan", file, "--set", "overhead_bytes=120")["mean_kbps"] > 600


def test_fixed_bearers_cost_steady_video_no_slot(layercast: Program, tmp_path: Path) -> None:
    scenario = """
    carrier = { standard = "lte-broadcast", mhz = 10, mcs = [4, 11] }
    video.layer_kbps = [300, 800]
    [[group]]
    name = "g"
    phones = 1000
    target_layer = 2
    sinr_db = 17
    fading = { doppler_hz = 1 }
    loss = 0.1
    burst_ms = 60
    """
    file = write_scenario(tmp_path, scenario)
    free = layercast.json("plan", file, "--set", "coding.bearers=free")
    assert layercast.json("plan", file)["min_budget"] <= free["min_budget"]


def test_a_sweep_simulates_on_the_bearers_that_it_planned(
    layercast: Program, tmp_path: Path
) -> None:
    deaf = ("--set", "group.far.mode_loss={mcs-20=1}", "--set", "video.variation=0.2")
    # The second layer then fits only in the faster mode.
    deaf_and_large = (*deaf, "--set", "video.layer_kbps=[400,3000]")
    options = ("--vary", "carrier.subframes=5,6", "--simulate", "--out", tmp_path / "out")
    file = write_scenario(tmp_path, LTE)
    points = layercast.json("sweep", file, *deaf_and_large, *options)["points"]
    assert [point["budget"] for point in points] == [500, 600]
    for number, point in enumerate(points, 1):
        assert [layer["mode"] for layer in point["layers"]] == ["mcs-9", "mcs-20"]
        stored = json.loads((tmp_path / "out/points" / str(number) / "run.json").read_text())
        assert stored["scenario"]["coding"]["mode"] == ["mcs-9", "mcs-20"]
        assert point["mhz"] == pytest.approx(point["min_budget"] / 100)
        assert point["verdict"] == "kept"


def test_block_fec_needs_what_one_stream_does_in_its_own_frame(
    layercast: Program, cell: Path
) -> None:
    rows = {row["name"]: row for row in layercast.json("plan", cell, "--compare")["compare"]}
    stream = ("video.layer_kbps=[1200]", "group.near.target_layer=1", "spread_ms=0")
    options = [word for setting in stream for word in ("--set", setting)]
    alone = layercast.json("plan", cell, *options, "--best-effort")["min_budget"]
    assert rows["block-fec"]["min_budget"] == alone > rows["one-stream"]["min_budget"]
    assert rows["block-fec"]["overhead"] == pytest.approx(alone / 150 - 1)
    assert rows["block-fec"]["mhz"] == pytest.approx(5 * alone / 400)


def test_one_stream_of_the_same_quality_costs_the_same_beside_renditions(
    layercast: Program, cell: Path
) -> None:
    layers = layercast.json("plan", cell, "--compare")["compare"]
    options = ("--set", "video.renditions=true", "--set", "video.layering_overhead=0.3")
    renditions = layercast.json("plan", cell, "--compare", *options)["compare"]
    for one, other in zip(layers[-2:], renditions[-2:]):
        assert one["min_budget"] == other["min_budget"], one["name"]


def test_broadcast_beats_unicast_above_the_audience_that_it_names(
    layercast: Program, cell: Path
) -> None:
    plan = layercast.json("plan", cell, "--compare")
    unicast = plan["compare"][-1]
    slots = 0.75 * 150 / 0.9 + 0.25 * 50 * math.log(0.8 / 0.6) / 0.2
    assert unicast["slots_per_phone"] == pytest.approx(slots, rel=1e-4)
    assert unicast["break_even_phones"] == math.floor(plan["min_budget"] / slots)
    assert unicast["min_budget"] == pytest.approx(400 * slots, abs=1.5)
    assert unicast["worst_success"] == 0
