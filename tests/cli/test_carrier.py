"""Costs as a share of a carrier, and beside block FEC and unicast."""

import math
from pathlib import Path

import pytest

from program import Program, write_scenario

CROWD = """
video.layer_kbps = [400, 1200]
group = [
  { name = "near", phones = 300, target_layer = 2, loss = 0.1 },
  { name = "far", phones = 100, target_layer = 1, loss = [0.2, 0.4], burst_ms = 40 },
]
"""
LTE = 'carrier = { standard = "lte-broadcast", mhz = 10, mcs = [9, 20] }' + CROWD


@pytest.fixture
def cell(tmp_path: Path) -> Path:
    return write_scenario(tmp_path, "carrier = { slots_per_s = 400, mhz = 5 }" + CROWD)


def test_the_smallest_budget_is_a_share_of_the_carrier(layercast: Program, cell: Path) -> None:
    plan = layercast.json("plan", cell, "--set", "segment_ms=500")
    assert plan["budget"] == 200
    assert plan["carrier_share"] == pytest.approx(plan["min_budget"] / 200)
    assert plan["mhz"] == pytest.approx(5 * plan["carrier_share"])
    text = layercast("plan", cell, "--set", "segment_ms=500").stdout
    assert f"{plan['carrier_share']:.1%} of the carrier, or {plan['mhz']:.3g} MHz" in text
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
    assert f"with carrier.slots_per_s = {rate}\n" in layercast("plan", *small, status=3).stdout
    assert layercast.json("plan", *small, "--set", f"carrier.slots_per_s={rate}")["feasible"]


def test_a_standard_is_offered_no_budget_that_it_lacks(layercast: Program, tmp_path: Path) -> None:
    small = ("--set", "carrier.subframes=1", "--set", "carrier.mcs=9")
    text = layercast("plan", write_scenario(tmp_path, LTE), *small, status=3).stdout
    assert "% of its bitrate" in text and "budget =" not in text


def test_a_sweep_simulates_on_the_bearers_that_it_planned(
    layercast: Program, tmp_path: Path
) -> None:
    deaf = ("--set", "group.far.mode_loss={mcs-20=1}", "--set", "video.variation=0.2")
    options = ("--vary", "carrier.subframes=5,6", "--simulate", "--out", tmp_path / "out")
    points = layercast.json("sweep", write_scenario(tmp_path, LTE), *deaf, *options)["points"]
    assert [point["budget"] for point in points] == [500, 600]
    for point in points:
        assert [layer["mode"] for layer in point["layers"]] == ["mcs-9", "mcs-20"]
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
