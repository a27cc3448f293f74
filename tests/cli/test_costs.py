"""Costs as a share of a carrier, and beside what is deployed today."""

import math
from pathlib import Path

import pytest

from program import EXAMPLES, Program

LTE = EXAMPLES / "lte-modes.toml"
CELL = """
packet_bytes = 1000
carrier = { slots_per_s = 400, mhz = 5 }
video.layer_kbps = [400, 1200]
group = [
  { name = "near", phones = 300, target_layer = 2, loss = 0.1 },
  { name = "far", phones = 100, target_layer = 1, loss = [0.2, 0.4], burst_ms = 40 },
]
"""


@pytest.fixture
def cell(tmp_path: Path) -> Path:
    (tmp_path / "cell.toml").write_text(CELL)
    return tmp_path / "cell.toml"


def test_the_smallest_budget_is_a_share_of_the_carrier(layercast: Program, cell: Path) -> None:
    plan = layercast.json("plan", cell, "--set", "segment_ms=500")
    assert plan["budget"] == 200
    assert plan["carrier_share"] == pytest.approx(plan["min_budget"] / 200)
    assert plan["mhz"] == pytest.approx(5 * plan["carrier_share"])
    text = layercast("plan", cell, "--set", "segment_ms=500").stdout
    assert f"{plan['carrier_share']:.1%} of the carrier, or {plan['mhz']:.3g} MHz" in text
    assert layercast.json("plan", cell, "--set", "carrier.mhz=")["mhz"] is None
    without = layercast.json("plan", cell, "--set", "carrier=", "--set", "budget=400")
    assert without["carrier_share"] is None


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("budget=5000", "budget: is more than the carrier's 600 slots"),
        ("segment_ms=1", "carrier.slots_per_s: leaves no slot"),
        ("carrier.slots_per_s=0", "carrier.slots_per_s"),
        ("carrier.slots_per_s=1e8", "give a budget too"),
        ("carrier.slots_per_s=", "carrier.slots_per_s"),
        ("carrier.mhz=-1", "carrier.mhz"),
        ("carrier.mgz=5", "mhz"),
        ("carrier=600", "carrier"),
    ],
)
def test_what_the_carrier_cannot_be_or_hold_is_refused(
    layercast: Program, setting: str, cause: str
) -> None:
    assert cause in layercast("plan", LTE, "--set", setting, status=2).stderr


def test_a_carrier_that_is_too_small_is_told_the_rate_that_would_do(
    layercast: Program, cell: Path
) -> None:
    small = (cell, "--set", "segment_ms=300", "--set", "carrier.slots_per_s=150")
    plan = layercast.json("plan", *small, status=3)
    assert plan["carrier_share"] > 1
    rate = math.ceil(plan["min_budget"] / 0.3)
    assert f"with carrier.slots_per_s = {rate}\n" in layercast("plan", *small, status=3).stdout
    assert layercast.json("plan", *small, "--set", f"carrier.slots_per_s={rate}")["feasible"]


def test_a_sweep_of_segment_lengths_keeps_the_carrier(
    layercast: Program, cell: Path, tmp_path: Path
) -> None:
    vary = ("--vary", "segment_ms=200,2000", "--set", "spread_ms=0")
    sweep = layercast.json("sweep", cell, *vary, "--out", tmp_path / "kept")
    short, long = sweep["points"]
    assert (short["budget"], long["budget"]) == (80, 800) and not sweep["notes"]
    assert short["min_budget"] < long["min_budget"] and short["mhz"] > long["mhz"]
    assert "carrier_share" in (tmp_path / "kept/sweep.csv").read_text()

    fixed = layercast.json("sweep", cell, *vary, "--set", "budget=80", "--out", tmp_path / "fixed")
    assert "different air time" in fixed["notes"][0]


def test_a_block_code_needs_what_one_stream_does_in_its_own_frame(
    layercast: Program, cell: Path
) -> None:
    rows = {row["name"]: row for row in layercast.json("plan", cell, "--compare")["compare"]}
    stream = ("video.layer_kbps=[1200]", "group.near.target_layer=1", "spread_ms=0", "carrier=")
    options = [word for setting in (*stream, "budget=1000") for word in ("--set", setting)]
    alone = layercast.json("plan", cell, *options)["min_budget"]
    assert rows["block-fec"]["min_budget"] == alone > rows["one-stream"]["min_budget"]
    assert rows["block-fec"]["overhead"] == pytest.approx(alone / 150 - 1)
    assert rows["block-fec"]["mhz"] == pytest.approx(5 * alone / 400)


def test_broadcast_beats_unicast_above_the_audience_that_it_names(
    layercast: Program, cell: Path
) -> None:
    plan = layercast.json("plan", cell, "--compare")
    unicast = plan["compare"][-1]
    far = 50 * math.log(0.8 / 0.6) / 0.2
    slots = 0.75 * 150 / 0.9 + 0.25 * far
    assert unicast["slots_per_phone"] == pytest.approx(slots, rel=1e-4)
    assert unicast["break_even_phones"] == math.floor(plan["min_budget"] / slots)
    assert unicast["min_budget"] == pytest.approx(400 * slots, abs=1.5)
    assert unicast["worst_success"] == 0

    text = layercast("plan", cell, "--compare").stdout
    assert all(f"  {row['name']}: " in text for row in plan["compare"])


def test_the_rivals_bear_a_phone_that_hears_nothing_and_a_crowd_without_promises(
    layercast: Program, cell: Path
) -> None:
    deaf = layercast.json("plan", cell, "--compare", "--set", "group.near.loss=1", status=3)
    for row in deaf["compare"][-2:]:
        assert row["min_budget"] is None
    assert deaf["compare"][-1]["break_even_phones"] is None
    nothing = [
        word for name in ("near", "far") for word in ("--set", f"group.{name}.target_layer=0")
    ]
    assert layercast.json("plan", cell, "--compare", *nothing)["compare"][-1]["mean_kbps"] == 0


def test_notes_about_many_spots_take_a_few_lines(layercast: Program, tmp_path: Path) -> None:
    for spot in range(40):
        heard = (number for number in range(1, 4001) if number % (20 + spot) != 5)
        (tmp_path / f"spot{spot}.txt").write_text("".join(f"{number}\n" for number in heard))
    (tmp_path / "cell.toml").write_text(
        'budget = 40\nvideo.layer_packets = [10]\n[[group]]\nname = "all"\nphones = 400\n'
        'target_layer = 1\ntrace = { file = "*.txt", format = "received-seq", interval_ms = 100 }\n'
    )
    notes = layercast("plan", tmp_path / "cell.toml").stderr.splitlines()
    notes = [note for note in notes if note.startswith("note:")]
    assert len(notes) <= 6
    assert any("Likewise in 39 more files" in note for note in notes)
    assert any("the worst is" in note and "spot0.txt" in note for note in notes)
