"""A run that an earlier release stored gives the same verdict, counts, export and explain."""

import contextlib
import json
import lzma
import os
import shutil
import sqlite3
import struct
import subprocess
from pathlib import Path
from typing import Any, Iterator

import pytest

from readings import output, readings, recorded_file

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("LAYERCAST", HERE.parents[1] / "build/layercast")).resolve()
RUNS = sorted(settings.parent for settings in HERE.glob("*/*/run.json"))
PLAN_HEAD = struct.Struct("<4xI28xI")  # The format, and how many layers follow.
# By format, a layer's groups or the weight of its rounds.
PLAN_LAYERS = {2: struct.Struct("<19xI5x"), 3: struct.Struct("<28xI")}
# By run, the `multiply_adds` and `dependent` of each replayed layer in groups, as 0.4.0 gave them.
WORK_IN_GROUPS = json.loads((HERE / "0.3.0/work-in-groups.json").read_text())
# By release and run, the `multiply_adds` of each replayed layer in rounds, as 0.6.0 gives them.
WORK_IN_ROUNDS = json.loads((HERE / "work-in-rounds.json").read_text())
# Those releases left `mode_loss` out of `mean_loss`. Each group's worst seats, then each replay.
MEAN_LOSSES_WITH_MODES = {
    "0.3.0": (
        0.12253023105450844,
        0.5599353083705629,
        0.06602827730404487,
        0.04400131676470083,
        0.5054549179594564,
        0.4319184012686878,
        0.5107265066774065,
        0.3642460249903018,
    ),
    "0.4.0": (
        0.1230557534639797,
        0.5682746936326717,
        0.06613385107155677,
        0.04403657974830376,
        0.5101889882615231,
        0.48388038989157506,
        0.5200760991221168,
        0.37140609438035266,
    ),
}


def differences(then: Any, now: Any, path: str = "") -> Iterator[str]:
    """An object may have gained fields. All else must be as it was."""
    if isinstance(then, dict) and isinstance(now, dict):
        for key, value in then.items():
            yield from differences(value, now.get(key, "nothing"), f"{path}.{key}")
    elif isinstance(then, list) and isinstance(now, list) and len(then) == len(now):
        for index, pair in enumerate(zip(then, now)):
            yield from differences(*pair, f"{path}[{index}]")
    elif now != (pytest.approx(then, rel=1e-12) if isinstance(then, float) else then):
        yield f"{path} was {str(then)[:200]}, and is {str(now)[:200]}"


def layers_with(run: Path, segment: int, in_format: int, more_than: int) -> list[int]:
    """The indices of those whose field in PLAN_LAYERS is higher."""
    with contextlib.closing(sqlite3.connect(f"file:{run}/plans.db?immutable=1", uri=True)) as plans:
        [(plan,)] = plans.execute("SELECT bytes FROM plans WHERE segment = ?", (segment,))
    plan_format, count = PLAN_HEAD.unpack_from(plan)
    if plan_format != in_format:
        return []
    layer = PLAN_LAYERS[in_format]
    layers = layer.iter_unpack(plan[PLAN_HEAD.size :][: count * layer.size])
    return [index for index, (field,) in enumerate(layers) if field > more_than]


def clear_shares(figures: dict[str, Any]) -> None:
    """Up to 0.5.0, a target of nothing read as reached in 100%."""
    for key, value in figures.items():
        if key in ("share", "share_of_scheduled", "predicted", "confidence_interval"):
            figures[key] = None
        elif isinstance(value, dict):
            clear_shares(value)


@pytest.mark.parametrize("run", RUNS, ids=lambda run: f"{run.parent.name}/{run.name}")
def test_a_stored_run_reads_as_it_did(run: Path) -> None:
    then = json.loads(lzma.decompress(recorded_file(run).read_bytes()))
    del then["verdict"]["notes"]  # Advice may improve.
    if run.name == "modes" and run.parent.name in MEAN_LOSSES_WITH_MODES:
        figures = [group["worst_seats"] for group in then["verdict"]["groups"]] + then["explain"]
        for figure, loss in zip(figures, MEAN_LOSSES_WITH_MODES[run.parent.name], strict=True):
            figure["mean_loss"] = loss
    for index, group in enumerate(then["verdict"]["groups"]):
        if group["target_layer"] == 0:
            for part in then["verdict"], *then["verdict"].get("channel_events", []):
                clear_shares(part["groups"][index])
    work = iter(WORK_IN_GROUPS.get(run.name, []))
    work_in_rounds = iter(WORK_IN_ROUNDS.get(f"{run.parent.name}/{run.name}", []))
    for replay in filter(lambda replay: replay["layers"], then["explain"]):  # Or it had no plan.
        grouped = layers_with(run, replay["segment"], in_format=2, more_than=1)
        in_rounds = layers_with(run, replay["segment"], in_format=3, more_than=0)
        for layer in replay["layers"]:
            if layer["layer"] - 1 in grouped:  # The general decoder does other work.
                layer["multiply_adds"], layer["dependent"] = next(work)
            if layer["layer"] - 1 in in_rounds:  # It solves the same rows in another order.
                layer["multiply_adds"] = next(work_in_rounds)
    assert list(differences(then, readings(PROGRAM, run))) == []


def test_damage_to_one_segment_changes_no_row_of_a_host_that_is_gone(tmp_path: Path) -> None:
    """T405. It may only cost rows."""
    stored = HERE / "0.6.0/gone-on-three-machines"
    sound = set(json.loads(lzma.decompress(recorded_file(stored).read_bytes()))["export"])
    for segment in range(10):
        run = shutil.copytree(stored, tmp_path / str(segment))
        with contextlib.closing(sqlite3.connect(run / "outcomes.db")) as store, store:
            store.execute(
                "UPDATE reports SET bytes = zeroblob(20) WHERE segment = ? AND "
                "writer IN (SELECT number FROM writers WHERE host = 0xffff0000)",
                (segment,),
            )
        export = subprocess.run([PROGRAM, "export", run], capture_output=True, text=True).stdout
        rows = set(export.splitlines())
        assert len(rows) > len(sound) // 2 and not rows - sound


def test_the_decodes_that_an_earlier_rule_outranked_can_still_be_listed(tmp_path: Path) -> None:
    stored = HERE / "0.7.0/unfed-in-the-past"
    counted = json.loads(lzma.decompress(recorded_file(stored).read_bytes()))["export"]
    export = output(PROGRAM, "export", shutil.copytree(stored, tmp_path / "run"), "--all")[1]
    rows = export.splitlines()
    assert [row.rsplit(",", 2)[0] for row in rows if not row.endswith(",no")] == counted
    assert {"6,0,all,0,feed,,host-1,yes", "6,0,all,2,none,,host-1,no"} <= set(rows)
