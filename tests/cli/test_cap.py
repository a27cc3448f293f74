"""Fitting the video to the budget: `video.capped`, and `ladder`."""

import math
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from browser import Browser
from program import SMALL_CELL, Program, write_scenario

ROWS = [(2000, 6000) if segment == 7 else (1000, 3000) for segment in range(20)]
CAPPED = ("--set", "video.capped=true")


def one_peak(directory: Path) -> Path:
    rows = "".join(f"{base},{top}\n" for base, top in ROWS)
    (directory / "sizes.csv").write_text(f"layer1,layer2\n{rows}")
    text = SMALL_CELL.replace("layer_packets = [10, 30]", 'sizes = "sizes.csv"')
    return write_scenario(directory, text.replace("segments = 6", "segments = 20"))


def test_a_refusal_offers_the_cap_and_every_output_says_what_it_cuts(
    layercast: Program, tmp_path: Path
) -> None:
    scenario = one_peak(tmp_path)
    refusal = layercast.json("plan", scenario, status=3)
    assert refusal["would_fit"]["capped"] is True and refusal["trimmed"] is None
    assert "video.capped = true" in layercast("plan", scenario, status=3).stdout

    plan = layercast.json("plan", scenario, *CAPPED, "--segment", 7)
    cap, trimmed = plan["cap"], plan["trimmed"]
    assert trimmed["segments"] == 1 and 0.95 <= trimmed["bytes_kept"] < 1
    assert 8000 * trimmed["worst_cut"] == pytest.approx(84000 * (1 - trimmed["bytes_kept"]))
    packets = [layer["source_packets"] for layer in plan["layers"]]
    assert sum(map(math.prod, zip(packets, cap["slots_per_packet"]))) <= cap["slots"]
    assert "The cap cuts 1 of 20 segments" in layercast("plan", scenario, *CAPPED).stdout

    verdict = layercast.json("simulate", scenario, *CAPPED, "--out", tmp_path / "run")
    assert verdict["verdict"] == "kept" and verdict["trimmed"] == trimmed
    assert all(group["shed"]["segments"] == 0 for group in verdict["groups"])
    assert "The cap cuts 1 of 20 segments" in layercast("report", tmp_path / "run").stdout
    explain = ("explain", tmp_path / "run", "--phone", 0, "--segment")
    assert layercast.json(*explain, 7)["bytes_kept"] == pytest.approx(1 - trimmed["worst_cut"])
    assert "The cap keeps" in layercast(*explain, 7).stdout
    assert "The cap keeps" not in layercast(*explain, 6).stdout

    budgets = ("--vary", "budget=90,200", "--simulate", "--out", tmp_path / "sweep")
    points = layercast.json("sweep", scenario, *CAPPED, *budgets)["points"]
    assert [point["bytes_kept"] for point in points] == [trimmed["bytes_kept"], 1]
    assert [point["verdict"] for point in points] == ["kept", "kept"]


def test_the_pages_say_what_was_cut(layercast: Program, tmp_path: Path, browser: Browser) -> None:
    options = (one_peak(tmp_path), *CAPPED)
    layercast("simulate", *options, "--out", tmp_path / "run")
    browser.open(tmp_path / "run" / "report.html")
    assert "The cap cuts 1 of 20 segments" in browser.text("header")
    layercast("sweep", *options, "--vary", "budget=90,200", "--out", tmp_path / "sweep")
    browser.open(tmp_path / "sweep" / "sweep.html")
    assert "The cap cuts the video" in browser.text("header")


def test_any_plan_gives_a_cap_that_another_video_can_fill(
    layercast: Program, tmp_path: Path
) -> None:
    scenario = write_scenario(tmp_path)
    cap = layercast.json("plan", scenario)["cap"]
    assert f"cap: {cap['slots']} slots" in layercast("plan", scenario).stdout
    for base in (1, 15, 30):
        top = int((cap["slots"] - base * cap["slots_per_packet"][0]) / cap["slots_per_packet"][1])
        plan = layercast.json("plan", scenario, "--set", f"video.layer_packets={[base, top]}")
        assert 0.85 * plan["budget"] < plan["min_budget"] <= plan["budget"]


def test_a_peak_is_cut_rather_than_shed(layercast: Program, tmp_path: Path) -> None:
    options = (one_peak(tmp_path), "--set", "shed_peaks=true", "--set", "promise=0.8")
    assert layercast.json("plan", *options)["groups"][0]["shed"]["segments"] == 1
    plan = layercast.json("plan", *options, *CAPPED)
    assert plan["groups"][0]["shed"]["segments"] == 0 and plan["trimmed"]["segments"] == 1


def test_renditions_have_a_cap_and_a_ladder(layercast: Program, tmp_path: Path) -> None:
    options = (one_peak(tmp_path), "--set", "video.renditions=true")
    verdict = layercast.json("simulate", *options, *CAPPED, "--out", tmp_path / "run")
    assert verdict["verdict"] == "kept" and verdict["trimmed"]["segments"] == 1
    rates = layercast.json("ladder", *options)["layer_kbps"]
    assert rates[1] == pytest.approx(3 * rates[0], rel=0.01)
    assert layercast.json("plan", *options, "--set", f"video.layer_kbps={rates}")["min_budget"] > 85


def test_no_more_is_cut_than_keep_bytes_allows(layercast: Program, tmp_path: Path) -> None:
    options = (one_peak(tmp_path), "--set", "video.keep_bytes=0.999")
    assert layercast.json("plan", *options, status=3)["would_fit"]["capped"] is None
    needed = layercast.json("plan", *options, *CAPPED, status=3)["min_budget"]
    assert "only in the peak budget" in layercast("plan", *options, *CAPPED, status=3).stdout
    plan = layercast.json("plan", *options, *CAPPED, "--set", f"budget={needed}")
    assert plan["trimmed"]["bytes_kept"] >= 0.999


@pytest.mark.parametrize(
    "setting", ["video.keep_bytes=95", "video.cap=80", "coding.packets=[30,50]"]
)
def test_what_cannot_go_with_a_cap_is_refused(
    layercast: Program, tmp_path: Path, setting: str
) -> None:
    told = layercast("plan", one_peak(tmp_path), *CAPPED, "--set", setting, status=2).stderr
    assert setting.split("=")[0] in told


def test_the_ladder_fits_and_a_higher_one_does_not(layercast: Program, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path)
    rates = layercast.json("ladder", scenario)["layer_kbps"]
    assert rates[1] == pytest.approx(4 * rates[0], rel=0.01)
    layercast("plan", scenario, "--set", f"video.layer_kbps={rates}")
    higher = [1.06 * rate for rate in rates]
    layercast("plan", scenario, "--set", f"video.layer_kbps={higher}", status=3)
    assert layercast.json("ladder", scenario, "--set", "budget=2", status=3)["layer_kbps"] is None
    layercast("ladder", scenario, "--set", "group.*.target_layer=0", status=2)


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the package ffmpeg")
def test_a_real_encoder_stays_within_the_ladder(layercast: Program, tmp_path: Path) -> None:
    text = SMALL_CELL.replace("[10, 30]", "[40]").replace("segment_ms = 250", "segment_ms = 1000")
    text = text.replace("target_layer = 2", "target_layer = 1")
    scenario = write_scenario(tmp_path, text.replace("packet_bytes = 100", "packet_bytes = 1000"))
    [most] = layercast.json("ladder", scenario)["layer_bytes"]
    [limits] = re.findall(r"-maxrate \w+ -bufsize \w+", layercast("ladder", scenario).stdout)
    source = "-f lavfi -i testsrc2=size=320x180:rate=25:duration=6 -vf noise=alls=30:allf=t"
    command = f"ffmpeg {source} -c:v libx264 -threads 1 -crf 10 -g 25 {limits} -f framecrc -"
    listing = subprocess.run(command.split(), capture_output=True, text=True, check=True).stdout
    frames = [int(line.split(",")[4]) for line in listing.splitlines() if line[0] != "#"]
    seconds = [sum(frames[first:][:25]) for first in range(len(frames))]
    assert len(frames) == 150 and 0.6 * most < max(seconds) <= most
