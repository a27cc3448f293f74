"""Several cameras in one cell."""

from pathlib import Path

import pytest

from program import Program, write_scenario

TWO_CAMERAS = """
packet_bytes = 100
budget = 300

[[stream]]
name = "main"
sizes = "main.csv"

[[stream]]
name = "goal"
sizes = "goal.csv"

[[group]]
name = "bowl"
phones = 400
watches = { main = 0.75, goal = 0.25 }
target_layer = 2
loss = 0.1
"""


def two_cameras(directory: Path, peaks: tuple[int, int] = (2, 7)) -> Path:
    for name, peak in zip(("main", "goal"), peaks):
        rows = "".join("4000,9000\n" if row == peak else "1000,3000\n" for row in range(10))
        (directory / f"{name}.csv").write_text(f"layer1,layer2\n{rows}")
    return write_scenario(directory, TWO_CAMERAS)


def test_sharing_saves_only_where_the_peaks_fall_apart(layercast: Program, tmp_path: Path) -> None:
    plan = layercast.json("plan", two_cameras(tmp_path))
    assert plan["separate_budgets"] == sum(one["min_budget_alone"] for one in plan["streams"])
    assert plan["sharing_saves"] == pytest.approx(1 - 170 / 260, abs=0.03)
    assert sum(one["air_share"] for one in plan["streams"]) == pytest.approx(1)
    assert [layer["stream"] for layer in plan["layers"]] == ["main", "main", "goal", "goal"]

    together = layercast.json("plan", two_cameras(tmp_path, (2, 2)), status=3)
    assert together["sharing_saves"] == pytest.approx(0, abs=0.01)


def test_a_stream_that_nobody_watches_needs_no_slots(layercast: Program, tmp_path: Path) -> None:
    plan = layercast.json(
        "plan", two_cameras(tmp_path), "--set=group.bowl.watches=goal", "--compare"
    )
    assert [one["min_budget_alone"] for one in plan["streams"]] == [0, plan["min_budget"]]


def test_a_phone_needs_only_the_stream_that_it_watches(layercast: Program, tmp_path: Path) -> None:
    run, dump = tmp_path / "run", tmp_path / "dump"
    options = ("--set", "coding.packets=[0,0,90,160]", "--out", run)
    main, goal = layercast.json("simulate", two_cameras(tmp_path), *options, status=1)["groups"]
    assert (main["name"], main["miss_causes"]) == ("bowl/main", {"not_sent": 3000})
    assert (goal["name"], goal["layer_counts"]) == ("bowl/goal", [0, 0, 1000])
    assert goal["mean_kbps"] == pytest.approx(8 * 4.9)

    told = layercast.json("explain", run, "--phone", 300, "--segment", 7, "--dump", dump)
    assert (told["stream"], told["layer"], told["cause"]) == ("goal", 2, "none")
    assert [layer["sent"] for layer in told["layers"]] == [90, 160]
    assert [file.stat().st_size for file in sorted(dump.iterdir())] == [4000, 9000]


def test_every_rival_and_the_ladder_carry_all_streams(layercast: Program, tmp_path: Path) -> None:
    scenario = two_cameras(tmp_path)
    rows = layercast.json("plan", scenario, "--compare")["compare"]
    budgets = {row["name"]: row["min_budget"] for row in rows}
    assert 170 / 0.9 < budgets["one-stream"] <= budgets["layered"]
    assert budgets["simulcast"] == pytest.approx(budgets["one-stream"], abs=2)
    rates = layercast.json("ladder", scenario)["layer_kbps"]
    assert rates[:2] == pytest.approx(rates[2:], rel=0.01)
    assert 0.7 < (rates[1] + rates[3]) / 240 < 0.9


def test_a_note_tells_of_each_table_that_repeats(layercast: Program, tmp_path: Path) -> None:
    scenario = two_cameras(tmp_path)
    (tmp_path / "goal.csv").write_text("layer1,layer2\n" + "1000,3000\n" * 3)
    assert "the 3 rows of sizes repeat" in layercast("plan", scenario, "--segments=10").stderr
