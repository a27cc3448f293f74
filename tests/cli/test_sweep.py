"""Studying a trade-off."""

import csv
import json
from pathlib import Path

import pytest

from program import SMALL_CELL, Program, write_scenario


def table_in(out: Path) -> list[dict[str, str]]:
    with (out / "sweep.csv").open(encoding="utf-8", newline="") as file:
        return list(csv.DictReader(file))


def test_each_point_of_a_grid_is_what_plan_says_feasible_or_not(
    layercast: Program, tmp_path: Path
) -> None:
    scenario = write_scenario(tmp_path)
    grid = ("--vary", "budget=40:100:30", "--vary", "group.far.loss=0.1,[0.3,0.4]")
    layercast("sweep", scenario, *grid, "--out", tmp_path / "out")

    rows = table_in(tmp_path / "out")
    assert [row["budget"] for row in rows] == ["40", "70", "100"] * 2
    assert {row["feasible"] for row in rows} == {"true", "false"}
    for row in rows:
        settings = [f"--set={key}={row[key]}" for key in ("budget", "group.far.loss")]
        plan = layercast.json("plan", scenario, *settings, status=3 * (row["feasible"] == "false"))
        assert int(row["min_budget"]) == plan["min_budget"]
        assert int(row["layers.2.packets"]) == plan["layers"][1]["packets"]
        assert float(row["groups.far.predicted"]) == plan["groups"][1]["mean_success"]


def test_the_number_of_threads_changes_nothing(layercast: Program, tmp_path: Path) -> None:
    sweep = ("sweep", write_scenario(tmp_path), "--vary", "group.*.burst_ms=0:20:4", "--compare")
    one, many = (
        layercast.json(*sweep, "--threads", threads, "--out", tmp_path / str(threads))
        for threads in (1, 5)
    )
    assert one == many


def test_measured_stands_beside_predicted_and_each_run_is_kept(
    layercast: Program, tmp_path: Path
) -> None:
    out = tmp_path / "out"
    packets = ("--set", "coding.packets=[16,40]", "--vary", "coding.packets.1=16,20")
    size = ("--phones", 5000, "--segments", 20)
    layercast("sweep", write_scenario(tmp_path), *packets, *size, "--simulate", "--out", out)

    for number, row in enumerate(table_in(out), start=1):
        measured = float(row["groups.far.measured"])
        assert 0.3 < measured < 0.99
        assert measured == pytest.approx(float(row["groups.far.predicted"]), abs=0.015)
        far = layercast.json("report", out / "points" / str(number), status=1)["groups"][1]
        assert measured == far["reached"] / far["present"]


def test_a_points_run_is_the_one_that_simulate_stores(layercast: Program, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path)
    fades = "group.*.burst_ms=20"
    size = ("--set", "budget=110", "--best-effort")
    found = layercast.json(
        "sweep", scenario, *size, "--vary", fades, "--simulate", "--out", tmp_path / "out"
    )
    kept = found["points"][0]["verdict"] == "kept"
    layercast(
        "simulate", scenario, *size, "--set", fades, "--out", tmp_path / "run", status=int(not kept)
    )

    point = tmp_path / "out/points/1"
    stored = json.loads((point / "run.json").read_text())["scenario"]
    assert stored["spread_ms"] == found["points"][0]["spread_ms"]
    assert layercast.export(point) == layercast.export(tmp_path / "run")


def test_it_records_its_options_and_the_rates_that_result(
    layercast: Program, tmp_path: Path
) -> None:
    options = ["--seed 4", "--assume-independent", "--vary segment_ms=250,500"]
    words = " ".join(options).split()
    found = layercast.json("sweep", write_scenario(tmp_path), *words, "--out", tmp_path / "out")
    assert found["options"] == options
    assert json.loads((tmp_path / "out/sweep.json").read_text()) == found
    rows = table_in(tmp_path / "out")
    assert [float(row["video_kbps"]) for row in rows] == [128, 64]
    assert float(rows[0]["air_kbps"]) == 2 * float(rows[1]["air_kbps"]) > 90 * 100 * 8 / 250


def test_a_frozen_plan_meets_every_channel_and_viewers_feel_it(
    layercast: Program, tmp_path: Path
) -> None:
    out = tmp_path / "out"
    fades = ("--freeze", "--vary", "group.far.burst_ms=0,40,400", "--simulate")
    layercast("sweep", write_scenario(tmp_path), *fades, "--segments", 40, "--out", out)
    rows = table_in(out)
    plan = [key for key in rows[0] if key.startswith("layers.")] + ["spread_ms"]
    assert len({tuple(row[key] for key in plan) for row in rows}) == 1

    stalls = [float(row["groups.far.stalls_per_hour"]) for row in rows]
    assert stalls[0] < stalls[1] < stalls[2]
    viewer = layercast.json("report", out / "points/3", status=1)["groups"][1]["viewer"]
    assert float(rows[2]["groups.far.longest_stall_s"]) == viewer["longest_stall_s"] > 1


def test_a_bad_point_is_refused_before_anything_is_written(
    layercast: Program, tmp_path: Path
) -> None:
    sweep = ("sweep", write_scenario(tmp_path), "--out", tmp_path / "out", "--vary")
    refusal = layercast(*sweep, "group.far.loss=0.5:1.5:0.5", status=2).stderr
    assert "--vary group.far.loss=1.5: group.far.loss: must be a number from 0 to 1" in refusal
    assert "did you mean budget?" in layercast(*sweep, "budgte=1,2", status=2).stderr
    assert not (tmp_path / "out").exists()


def test_a_second_sweep_leaves_the_first_untouched(layercast: Program, tmp_path: Path) -> None:
    sweep = ("sweep", write_scenario(tmp_path), "--out", tmp_path / "out", "--vary")
    layercast(*sweep, "phones=10,20")
    first = table_in(tmp_path / "out")
    assert "already holds a sweep" in layercast(*sweep, "seed=1,2", status=2).stderr
    assert table_in(tmp_path / "out") == first


def test_names_stay_text_in_the_table(layercast: Program, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, SMALL_CELL.replace('"near"', "'=1+1, \"süd\"'"))
    layercast("sweep", scenario, "--vary", "group.far.loss=0", "--out", tmp_path / "out")
    (row,) = table_in(tmp_path / "out")
    assert row["limiting_group"] == '\'=1+1, "süd"'
    assert 'groups.=1+1, "süd".predicted' in row


def test_a_frozen_sweep_predicts_as_plan_does_for_the_true_channels(
    layercast: Program, tmp_path: Path
) -> None:
    frozen, change = (write_scenario(tmp_path), "--freeze"), "group.far.loss=0.7"
    plan = layercast.json("plan", *frozen, "--set", change)
    (point,) = layercast.json("sweep", *frozen, "--vary", change, "--out", tmp_path / "s")["points"]
    told, true, swept = (
        (one["risk"], one["mean_kbps"], one["groups"][1]["worst_success"])
        for one in (plan, plan["with_bursts"], point)
    )
    assert swept == true != told
