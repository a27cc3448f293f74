"""Inputs and machines that have broken similar tools, taken through the whole program."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from program import Program, write_scenario

ONE_STAND = """
packet_bytes = 100
segments = 4
budget = 200

[video]
layer_packets = [40, 10]

[[group]]
name = "stand"
phones = 200
target_layer = 2
loss = 0.2
"""


def test_each_segment_is_planned_for_its_own_sizes(layercast: Program, tmp_path: Path) -> None:
    sizes = [(2000, 1600), (6400, 500), (4000, 1000), (3600, 900)]
    (tmp_path / "sizes.csv").write_text("".join(f"{base},{top}\n" for base, top in sizes))
    scenario = write_scenario(
        tmp_path,
        "shed_peaks = true" + ONE_STAND.replace("layer_packets = [40, 10]", 'sizes = "sizes.csv"'),
    )
    plan = layercast.json("plan", scenario)
    assert plan["limiting_segment"] == 1

    run = tmp_path / "run"
    tight = ("--set", f"budget={plan['min_budget']}", "--phones", 2000)
    assert layercast.json("simulate", scenario, *tight, "--out", run)["verdict"] == "kept"
    sent = set()
    for segment, row in enumerate(sizes):
        layers = layercast.json("explain", run, "--phone", 0, "--segment", segment)["layers"]
        assert tuple(100 * layer["source_packets"] for layer in layers) == row
        sent.add(tuple(layer["sent"] for layer in layers))
    assert len(sent) == len(sizes)


def test_without_loss_the_source_packets_alone_are_enough(
    layercast: Program, tmp_path: Path
) -> None:
    bare = ("--set", "group.*.loss=0", "--set", "coding.packets=[40,10]", "--set", "budget=50")
    run = tmp_path / "run"
    verdict = layercast.json("simulate", write_scenario(tmp_path, ONE_STAND), *bare, "--out", run)
    assert verdict["causes"] == {"none": 800}
    layers = layercast.json("explain", run, "--phone", 0, "--segment", 0)["layers"]
    assert [(layer["sent"], layer["multiply_adds"]) for layer in layers] == [(40, 0), (10, 0)]


def test_an_empty_layer_may_have_a_sparse_code(layercast: Program, tmp_path: Path) -> None:
    hollow = ("--set", "video.layer_packets=[40,0,10]", "--set", "coding.density=0.3")
    plan = layercast.json("plan", write_scenario(tmp_path, ONE_STAND), *hollow)
    assert plan["feasible"] and plan["layers"][1]["packets"] == 0


def test_a_few_misses_in_a_hundred_thousand_are_counted_and_not_rounded_away(
    layercast: Program, tmp_path: Path
) -> None:
    run = tmp_path / "run"
    one_dark_segment = '[[event]]\nat_s = 7\nfor_s = 1\ngroup = "stand"\nloss = 1\n'
    scenario = write_scenario(tmp_path, ONE_STAND + one_dark_segment)
    lossless = ("--set", "group.*.loss=0", "--set", "spread_ms=0")
    size = ("--phones", 4, "--segments", 25_000)
    told = layercast("simulate", scenario, *lossless, *size, "--out", run)

    assert sum(row["layer"] != "2" for row in layercast.export(run)) == 4
    row = next(line for line in told.stdout.splitlines() if line.startswith("stand"))
    assert row.split()[:5] == ["stand", "2", "100,000", "4", "99.99%"]


# An emulated CPU traps on every instruction that it lacks, in whatever function.
@pytest.mark.parametrize(("cpu", "kernel"), [("Haswell", "avx2"), ("qemu64", "portable")])
def test_an_older_cpu_names_its_kernel_and_gives_the_same_outcomes(
    layercast: Program, tmp_path: Path, cpu: str, kernel: str
) -> None:
    emulator = shutil.which("qemu-x86_64")
    if not emulator:
        pytest.skip("needs the package qemu-user")
    if b"__sanitizer" in layercast.path.read_bytes():
        pytest.skip("a sanitizer's shadow memory does not fit in the emulator")

    simulate = ("simulate", str(write_scenario(tmp_path)), "--set", "budget=66", "--best-effort")
    emulated = subprocess.run(
        [emulator, "-cpu", cpu, layercast.path, *simulate, "--out", tmp_path / "old", "--json"],
        stdout=subprocess.PIPE,
    )
    assert json.loads(emulated.stdout)["kernel"] == kernel
    layercast(*simulate, "--out", tmp_path / "own", status=emulated.returncode)
    assert layercast.export(tmp_path / "old") == layercast.export(tmp_path / "own")
