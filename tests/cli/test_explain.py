import random
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from program import SMALL_CELL, Program, write_scenario


@pytest.fixture
def run(layercast: Program, tmp_path: Path) -> Path:
    """A simulation of real bytes, whose files lie beside its directory."""
    generator = random.Random(1)
    for segment in range(6):
        for layer, size in ((1, 987), (2, 2901)):
            (tmp_path / f"{segment}-{layer}.bin").write_bytes(generator.randbytes(size))
    text = SMALL_CELL.replace("layer_packets = [10, 30]", 'files = "{segment}-{layer}.bin"')
    text += "[coding]\npackets = [42, 48]\n"  # Far phones often stop at the base layer.
    layercast("simulate", write_scenario(tmp_path, text), "--out", tmp_path / "run")
    return tmp_path / "run"


def far_phone_at(layercast: Program, run: Path, layer: int) -> tuple[object, ...]:
    """The arguments that explain a far phone which got just that layer of segment 3."""
    wanted = {"segment": "3", "group": "far", "layer": str(layer)}
    phone = next(row["phone"] for row in layercast.export(run) if wanted.items() <= row.items())
    return ("explain", run, "--segment", 3, "--phone", phone)


def test_a_phone_that_lost_packets_gives_back_the_very_bytes(layercast: Program, run: Path) -> None:
    dump = run.parent / "dump"
    told = layercast.json(*far_phone_at(layercast, run, 2), "--dump", dump)
    assert told["layers"][1]["source_heard"] < told["layers"][1]["source_packets"]
    for layer in (1, 2):
        source = run.parent / f"3-{layer}.bin"
        assert (dump / f"layer{layer}.bin").read_bytes() == source.read_bytes()

    layercast(*far_phone_at(layercast, run, 1), "--dump", dump)
    assert [file.name for file in dump.iterdir()] == ["layer1.bin"]


def test_it_says_why_a_phone_stopped(layercast: Program, run: Path) -> None:
    explain = far_phone_at(layercast, run, 1)
    told = layercast.json(*explain)
    assert told["recorded"] == {key: told[key] for key in ("layer", "cause", "absent")}
    assert told["layers"][1]["rank"] < 30
    assert f"Replayed: layer 1, cause {told['cause']}: it heard" in layercast(*explain).stdout


def test_it_shows_the_block_in_time_with_shared_fades_and_events(
    layercast: Program, tmp_path: Path
) -> None:
    text = "spread_ms = 500\nshared_fades = { loss = 0.2, burst_ms = 30 }\n" + SMALL_CELL
    text += '[[event]]\nat_s = 1.25\nfor_s = 9\ngroup = "far"\nloss = 1\n'
    run = tmp_path / "run"
    scenario = write_scenario(tmp_path, text.replace("budget = 90", "budget = 400"))
    layercast("simulate", scenario, "--best-effort", "--out", run, status=1)
    near, far = (layercast.json("explain", run, "--segment", 3, "--phone", n) for n in (0, 99))

    assert near["shared_fade_slots"] == far["shared_fade_slots"] != []
    assert near["block"]["first_slot_s"] == 0.75
    assert 1.49 < near["block"]["last_slot_s"] < 1.5
    assert near["events"] == []
    first = sum(offset < 2 * 400 for offset in far["block"]["offsets"])
    assert far["events"] == [{"event": 1, "slots": [first, 400]}]
    assert far["lost_slots"][-1][0] <= first and far["lost_slots"][-1][1] == 400
    for told in (near, far):
        assert told["recorded"]["layer"] == told["layer"]
    said = layercast("explain", run, "--segment", 3, "--phone", 99).stdout
    assert f"Event 1 added its losses in slots {first}-399." in said


def test_what_cannot_be_replayed_is_bad_input(layercast: Program, run: Path) -> None:
    def refusal(phone: int, segment: int) -> str:
        return layercast("explain", run, "--phone", phone, "--segment", segment, status=2).stderr

    assert "phones are 0 to 99" in refusal(100, 0)
    assert "segments are 0 to 5" in refusal(0, 6)
    (run.parent / "0-1.bin").write_bytes(bytes(987))
    assert "has changed since the run" in refusal(0, 0)


def test_a_dump_needs_a_directory(layercast: Program, run: Path) -> None:
    assert "--dump" in layercast(*far_phone_at(layercast, run, 1), "--dump", "", status=2).stderr


def test_the_packets_of_an_empty_layer_are_heard(layercast: Program, tmp_path: Path) -> None:
    (tmp_path / "sizes.csv").write_text("layer1,layer2\n1000,3000\n0,0\n" + "1000,3000\n" * 4)
    text = SMALL_CELL.replace("layer_packets = [10, 30]", 'sizes = "sizes.csv"')
    layercast("simulate", write_scenario(tmp_path, text), "--out", tmp_path / "run")
    told = layercast.json("explain", tmp_path / "run", "--phone", 99, "--segment", 1)
    lost = sum(end - begin for begin, end in told["lost_slots"])
    assert told["layers"][0]["heard"] == told["layers"][0]["sent"] - lost > 0


def test_a_segment_without_a_plan_still_shows_its_record(layercast: Program, run: Path) -> None:
    explain = far_phone_at(layercast, run, 1)
    whole = layercast.json(*explain)
    with closing(sqlite3.connect(run / "plans.db")) as plans, plans:
        plans.execute("DELETE FROM plans WHERE segment = 3")
    told = layercast.json(*explain)
    assert told.keys() == whole.keys()
    assert (told["recorded"], told["layer"]) == (whole["recorded"], None)
    assert "Recorded: layer 1" in layercast(*explain).stdout


def test_it_says_that_a_phone_is_outside_coverage(layercast: Program, tmp_path: Path) -> None:
    scenario, run = write_scenario(tmp_path), tmp_path / "run"
    verdict = layercast.json("simulate", scenario, "--set=group.far.coverage=0.8", "--out", run)
    said = [layercast("explain", run, "--segment=0", "--phone", n).stdout for n in range(60, 100)]
    outside = sum("outside the group's coverage" in text for text in said)
    assert outside == verdict["groups"][1]["outside_coverage"]["phones"] > 0
