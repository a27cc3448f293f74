import os
import time
from collections import Counter
from pathlib import Path

import pytest

from program import EXAMPLES, SMALL_CELL, Program, write_scenario


def contents(directory: Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in directory.iterdir()}


def test_kestrel_arena_keeps_its_promises(layercast: Program, tmp_path: Path) -> None:
    scenario = EXAMPLES / "kestrel-arena.toml"
    verdict = layercast.json(
        "simulate", scenario, "--phones", 4000, "--segments", 3, "--out", tmp_path
    )
    assert verdict["verdict"] == "kept"
    assert sum(group["present"] for group in verdict["groups"]) == 12_000
    assert verdict["mean_kbps"] == pytest.approx(3990, rel=0.01)
    assert "judges no deadlines" in verdict["notes"][0]


def test_a_group_with_no_phone_to_judge_is_not_kept(layercast: Program, tmp_path: Path) -> None:
    tiny = ["group.far.phones=1", "group.far.loss=[0.1,0.2]", "group.far.coverage=0.001"]
    words = ["simulate", write_scenario(tmp_path), *(f"--set={each}" for each in tiny)]
    verdict = layercast.json(*words, "--out", tmp_path / "run", status=1)
    assert (verdict["verdict"], verdict["reason_kinds"]) == ("incomplete", ["never_present"])
    assert layercast.json("report", tmp_path / "run", status=1)["verdict"] == "incomplete"
    layercast(*words, "--set=group.far.target_layer=0", "--out", tmp_path / "unpromised")


def test_the_verdict_counts_what_the_export_lists(layercast: Program, tmp_path: Path) -> None:
    run = tmp_path / "run"
    verdict = layercast.json("simulate", write_scenario(tmp_path), "--out", run)
    rows = layercast.export(run)

    assert [(int(row["segment"]), int(row["phone"])) for row in rows] == [
        (segment, phone) for segment in range(6) for phone in range(100)
    ]
    assert verdict["causes"] == Counter(row["cause"] for row in rows)
    for group in verdict["groups"]:
        layers = [int(row["layer"]) for row in rows if row["group"] == group["name"]]
        assert group["layer_counts"] == [layers.count(layer) for layer in range(3)]
        assert group["reached"] == sum(layer >= group["target_layer"] for layer in layers)
    assert layercast.json("report", run) == verdict


def test_threads_and_kernels_change_no_outcome(layercast: Program, tmp_path: Path) -> None:
    simulate = ("simulate", write_scenario(tmp_path), "--phones", 1000)
    layercast(*simulate, "--threads", 1, "--out", tmp_path / "one")
    portable = {**os.environ, "LAYERCAST_KERNEL": "portable"}
    verdict = layercast.json(*simulate, "--threads", 9, "--out", tmp_path / "nine", env=portable)
    assert verdict["kernel"] == "portable"
    assert layercast.export(tmp_path / "one") == layercast.export(tmp_path / "nine")


def test_a_second_run_into_one_directory_touches_nothing(
    layercast: Program, tmp_path: Path
) -> None:
    simulate = ("simulate", write_scenario(tmp_path), "--out", tmp_path / "run")
    layercast(*simulate)
    before = contents(tmp_path / "run")
    assert "already holds a run" in layercast(*simulate, "--seed", 2, status=2).stderr
    assert contents(tmp_path / "run") == before


def test_a_small_budget_is_refused_and_with_best_effort_is_broken(
    layercast: Program, tmp_path: Path
) -> None:
    run = tmp_path / "run"
    simulate = ("simulate", write_scenario(tmp_path), "--set", "budget=48", "--out", run)
    assert layercast.json(*simulate, status=3)["feasible"] is False
    assert not run.exists()

    told = layercast(*simulate, "--best-effort", status=1).stdout
    assert told.startswith("Small cell: broken\n")
    assert "below the promised 99%" in told


@pytest.mark.parametrize("threads", [0, 5000, -1])
def test_an_absurd_number_of_threads_is_refused(
    layercast: Program, tmp_path: Path, threads: int
) -> None:
    run = tmp_path / "run"
    simulate = ("simulate", write_scenario(tmp_path), "--out", run)
    assert "--threads" in layercast(*simulate, "--threads", threads, status=2).stderr
    assert not run.exists()


def test_a_killed_simulation_is_incomplete_until_written_off(
    layercast: Program, tmp_path: Path
) -> None:
    run = tmp_path / "run"
    endless = ("--phones", 200_000, "--segments", 300, "--threads", 1)
    with layercast.start("simulate", write_scenario(tmp_path), *endless, "--out", run) as process:
        while not (run / "run.json").exists():
            assert process.poll() is None
            time.sleep(0.01)
        process.kill()

    verdict = layercast.json("report", run, status=1)
    assert verdict["verdict"] == "incomplete"
    assert "host-1 to host-1" in layercast("report", run, "--write-off", "host-2", status=2).stderr

    layercast("report", run, "--write-off", "host-1", status=1)
    remembered = layercast.json("report", run, status=1)
    assert remembered["verdict"] == "broken"
    assert remembered["written_off"] == verdict["unreported"] > 0


def test_the_verdict_says_when_a_trace_is_too_short(layercast: Program, tmp_path: Path) -> None:
    (tmp_path / "walk.txt").write_text("0\n0\n0\n0\n1\n" * 60)
    trace = 'trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 10 }'
    scenario = write_scenario(tmp_path, SMALL_CELL.replace("loss = [0.30, 0.40]", trace))
    notes = layercast.json("simulate", scenario, "--out", tmp_path / "run")["notes"]
    assert any(note.startswith("far: ") and "99%" in note for note in notes)


def test_fades_of_five_seconds_stall_a_phone_for_many_segments(
    layercast: Program, tmp_path: Path
) -> None:
    """1,000 phones meet about 600 fades in 600 s, and the longest is near 5 s * ln(600) = 32 s."""
    text = """
        budget = 40
        segments = 600
        packet_bytes = 16
        video.layer_packets = [8]
        group = [{ name = "a", phones = 1000, target_layer = 1, loss = 0.005, burst_ms = 5000 }]
    """
    run = tmp_path / "run"
    layercast("simulate", write_scenario(tmp_path, text), "--best-effort", "--out", run)
    stalls = [0] * 1000
    longest = 0
    for row in layercast.export(run):
        phone = int(row["phone"])
        stalls[phone] = stalls[phone] + 1 if row["layer"] == "0" else 0
        longest = max(longest, stalls[phone])
    assert 22 <= longest <= 60


def test_a_figure_that_does_not_apply_is_null(layercast: Program, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, SMALL_CELL)
    group = layercast.json("simulate", scenario, "--out", tmp_path / "run")["groups"][0]
    keys = ("coverage", "traces", "outside_coverage", "outside_events")
    assert [group[key] for key in keys] == [1, [], None, None]
    plan = layercast.json("plan", scenario)
    assert plan["best_single_mode"] is plan["with_bursts"] is plan["would_fit"] is None
    assert plan["layers"][0]["seat_share"] is None
