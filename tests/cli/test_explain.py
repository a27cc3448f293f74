import random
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


def test_what_cannot_be_replayed_is_bad_input(layercast: Program, run: Path) -> None:
    def refusal(phone: int, segment: int) -> str:
        return layercast("explain", run, "--phone", phone, "--segment", segment, status=2).stderr

    assert "phones are 0 to 99" in refusal(100, 0)
    assert "segments are 0 to 5" in refusal(0, 6)
    (run.parent / "0-1.bin").write_bytes(bytes(987))
    assert "has changed since the run" in refusal(0, 0)
