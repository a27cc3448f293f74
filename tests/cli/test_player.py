import itertools
import math
from collections import defaultdict
from pathlib import Path
from typing import Any

import pytest

from program import SMALL_CELL, Program, write_scenario

SEGMENTS, SEGMENT_S = 120, 0.25
KBPS = [0, 32, 128]
# Every group loses each layer often.
HARD_CELL = SMALL_CELL.replace("budget = 90", "budget = 48\ncoding.packets = [15, 33]")


def shown_by(decoded: list[int], key_frame_every: int, hold_s: float) -> list[int]:
    hold = max(math.ceil(hold_s / SEGMENT_S), 1)
    shown = decoded[:1]
    for segment, layer in list(enumerate(decoded))[1:]:
        held = min(decoded[max(segment + 1 - hold, 0) : segment + 1])
        may_show = max(shown[-1], held, 1) if segment % key_frame_every == 0 else shown[-1]
        shown.append(min(layer, may_show))
    return shown


def recount(phones: list[list[int]]) -> dict[str, float]:
    seconds = len(phones) * SEGMENTS * SEGMENT_S
    runs = [(layer, len(list(run))) for shown in phones for layer, run in itertools.groupby(shown)]
    stalls = [length * SEGMENT_S for layer, length in runs if layer == 0]
    return {
        "stalls_per_hour": len(stalls) * 3600 / seconds,
        "stalled_share": sum(stalls) / seconds,
        "longest_stall_s": max(stalls, default=0),
        "switches_per_minute": (len(runs) - len(phones)) * 60 / seconds,
        "played_kbps": sum(KBPS[layer] * length for layer, length in runs) * SEGMENT_S / seconds,
    }


def simulate(layercast: Program, run: Path, *options: object) -> Any:
    scenario = write_scenario(run.parent, HARD_CELL)
    options += ("--segments", SEGMENTS, "--out", run)
    return layercast.json("simulate", scenario, *options, status=1)


def test_viewers_agree_with_a_recount_for_any_player(layercast: Program, tmp_path: Path) -> None:
    run = tmp_path / "run"
    plain = simulate(layercast, run)
    decoded: dict[str, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
    for row in layercast.export(run):
        decoded[row["group"]][row["phone"]].append(int(row["layer"]))

    for every, hold_s in [(1, 0), (1, 0.25), (4, 0), (1, 1.1), (3, 2), (1000, 1000)]:
        player = ["--set", f"player.key_frame_every={every}", "--set", f"player.hold_s={hold_s}"]
        told = layercast.json("report", run, *player, status=1)
        assert told["player"] == {"key_frame_every": every, "hold_s": hold_s}
        for group, before in zip(told["groups"], plain["groups"]):
            phones = decoded[group["name"]].values()
            expected = recount([shown_by(layers, every, hold_s) for layers in phones])
            assert {key: group["viewer"][key] for key in expected} == pytest.approx(expected)
            group["viewer"] = before["viewer"]
        assert told | {"player": plain["player"]} == plain
    assert layercast.json("report", run, status=1) == plain


def test_a_run_keeps_its_player_and_report_changes_only_the_keys_named(
    layercast: Program, tmp_path: Path
) -> None:
    run = tmp_path / "run"
    told = simulate(layercast, run, "--set", "player={ key_frame_every = 4, hold_s = 1.5 }")
    assert layercast.json("report", run, status=1) == told
    text = layercast("report", run, "--set", "player.hold_s=3", status=1).stdout
    assert "a key frame every 4 segments, and holds for 3 s" in text


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("player.key_frame_every=0", "from 1"),
        ("player.key_frame_every=1.5", "whole number"),
        ("player.hold_s=-1", "from 0"),
        ("player.hold=3", "hold_s"),
        ("budget=50", "can change after a run"),
    ],
)
def test_report_refuses_a_bad_key(
    layercast: Program, tmp_path: Path, setting: str, cause: str
) -> None:
    simulate(layercast, tmp_path / "run")
    error = layercast("report", tmp_path / "run", "--set", setting, status=2).stderr
    assert setting in error and cause in error


def test_a_second_stream_is_played_at_its_own_bitrates(layercast: Program, tmp_path: Path) -> None:
    cell = """budget = 900
segments = 40
player.key_frame_every = 8
coding.packets = [300, 300, 40, 33]
stream = [{ name = "main", layer_kbps = [2000, 4000] }, { name = "goal", layer_kbps = [100, 300] }]
group = [
  { name = "front", phones = 20, watches = "main", target_layer = 1, loss = 0 },
  { name = "back", phones = 200, watches = "goal", target_layer = 1, loss = 0.2 },
]
"""
    told = layercast.json("simulate", write_scenario(tmp_path, cell), "--out", tmp_path / "run")
    group = told["groups"][1]
    decoded: dict[str, list[int]] = defaultdict(list)
    for row in layercast.export(tmp_path / "run"):
        if row["group"] == group["name"]:
            decoded[row["phone"]].append(int(row["layer"]))
    rates = [(0, 100, 300)[layer] for own in decoded.values() for layer in shown_by(own, 8, 0)]
    assert group["viewer"]["played_kbps"] == pytest.approx(sum(rates) / len(rates))
