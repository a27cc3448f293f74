"""Groups whose channel follows from their seats' SINR."""

import csv
from pathlib import Path

import pytest

from program import Program, write_scenario

STAND = """
budget = 160
segments = 40
video.layer_kbps = [50, 150]
mode = [
  { name = "sturdy", packet_bytes = 300, sinr_db = 2 },
  { name = "fast", packet_bytes = 900, sinr_db = 9 },
]
[[group]]
name = "stand"
phones = 2000
target_layer = 1
sinr_db = { file = "walk.csv", column = "SINR" }
fading = { doppler_hz = 2 }
coverage = 0.9
"""


@pytest.fixture
def stand(tmp_path: Path) -> Path:
    """Twenty seats, of which no mode reaches the first two."""
    seats = [-20, -15, *range(13, 31)]
    (tmp_path / "walk.csv").write_text("PCI,SINR\n" + "".join(f"17,{db}\n" for db in seats))
    return write_scenario(tmp_path, STAND)


@pytest.mark.parametrize("drift_db", [0, 3])
def test_a_walk_goes_to_a_kept_rehearsal(layercast: Program, stand: Path, drift_db: int) -> None:
    words = ("simulate", stand, f"--set=group.stand.drift_db={drift_db}")
    assert layercast.json(*words, "--out", stand.parent / "run")["verdict"] == "kept"


@pytest.mark.parametrize("drift_db", [0, 3])
def test_phones_fail_as_often_as_planned(layercast: Program, stand: Path, drift_db: int) -> None:
    settings = [
        f"group.stand.drift_db={drift_db}",
        "group.stand.sinr_db=14",
        "group.stand.target_layer=2",
        "promise=0.95",
        "plan_for=0.96",
        "coding.packets=[26,24]",
        'coding.mode=["sturdy","fast"]',
    ]
    words = (stand, "--best-effort", *(f"--set={each}" for each in settings))
    planned = layercast.json("plan", *words)["groups"][0]["mean_success"]
    layercast("simulate", *words, "--out", stand.parent / "run", status=1)
    layers = [int(row["layer"]) for row in layercast.export(stand.parent / "run")]
    assert 0.3 < planned < 0.95
    assert layers.count(2) / len(layers) == pytest.approx(planned, abs=0.02)


def test_a_refusal_names_the_coverage_that_fits(layercast: Program, stand: Path) -> None:
    refusal = layercast.json("plan", stand, "--set=group.stand.coverage=1", status=3)
    assert refusal["would_fit"]["coverage"] == 0.9


def test_the_promise_ends_at_the_headroom(layercast: Program, stand: Path) -> None:
    stand.write_text(STAND.replace('{ file = "walk.csv", column = "SINR" }', "15"))
    room = layercast.json("plan", stand)["groups"][0]["headroom"]["sinr_db"]
    assert room > 0
    for status, fall in enumerate((room - 1, room + 1)):
        words = ("simulate", stand, "--freeze", f"--set=group.stand.sinr_db={15 - fall}")
        layercast(*words, "--out", stand.parent / f"run-{status}", status=status)


def test_each_seat_gets_a_row_with_its_layer(layercast: Program, stand: Path) -> None:
    out = stand.parent / "seats.csv"
    layercast("plan", stand, "--seats", out)
    rows = list(csv.DictReader(out.read_text().splitlines()))
    assert [int(row["seat"]) for row in rows] == list(range(2, 22))
    assert [row["covered"] for row in rows] == ["0"] * 2 + ["1"] * 18
    layers = [int(row["layer"]) for row in rows]
    assert layers == sorted(layers) and layers.count(0) == 2 and layers[-1] == 2


def test_seats_never_replace_the_walk(layercast: Program, stand: Path) -> None:
    walk = stand.parent / "walk.csv"
    before = walk.read_text()
    assert "did not write" in layercast("plan", stand, "--seats", walk, status=2).stderr
    assert walk.read_text() == before
