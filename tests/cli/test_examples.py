"""Every example script runs, and shows what it is there to show."""

import math
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from program import EXAMPLES, THREE_MODES, Program
from test_sweep import table_in


def run_example(layercast: Program, script: str, out: Path, *options: str, **more: str) -> str:
    environment = {**os.environ, "LAYERCAST": str(layercast.path), **more}
    command = [str(EXAMPLES / script), str(out), *options]
    done = subprocess.run(command, env=environment, capture_output=True, encoding="utf-8")
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def column(out: Path, heading: str) -> list[float]:
    return [float(row[heading]) for row in table_in(out)]


# A tenth of the bitrate, in a tenth of the slots, is planned far sooner.
SMALLER = ("--set", "video.layer_kbps=[30,100,200,400]", "--set", "budget=250")


def test_longer_fades_need_more_budget(layercast: Program, tmp_path: Path) -> None:
    script = "sweeps/budget-against-bursts.sh"
    run_example(layercast, script, tmp_path, *SMALLER, "--set", "spread_ms=0")
    budgets = column(tmp_path, "min_budget")[-8:]
    assert budgets == sorted(budgets) and budgets[-1] > 2 * budgets[0]


def test_a_longer_deadline_needs_less_budget(layercast: Program, tmp_path: Path) -> None:
    run_example(layercast, "sweeps/budget-against-deadline.sh", tmp_path, *SMALLER)
    budgets = column(tmp_path, "min_budget")
    assert budgets == sorted(budgets, reverse=True) and budgets[-1] < 0.7 * budgets[0]


def test_three_modes_fit_where_no_single_one_does(layercast: Program) -> None:
    plan = layercast.json("plan", THREE_MODES)
    assert [layer["mode"] for layer in plan["layers"]] == ["qpsk", "16qam", "64qam"]
    for mode in ("qpsk", "16qam", "64qam"):
        layercast("plan", THREE_MODES, "--set", f"coding.mode={mode}", status=3)


def test_each_lte_datagram_fills_its_transport_blocks(layercast: Program) -> None:
    # TS 36.213, 50 resource blocks.
    block_bits = {"mcs-4": 3624, "mcs-9": 7992, "mcs-14": 12960, "mcs-20": 19848}
    header, trailer, signature, udp, ip, rlc_and_mac, length_indicator = 16, 20, 64, 8, 20, 4, 2
    plan = layercast.json("plan", EXAMPLES / "lte-stadium.toml")
    for layer in plan["layers"]:
        datagram = layer["packet_bytes"] + header + trailer + signature + udp
        fragments = math.ceil(datagram / 1480)
        sent = datagram + fragments * ip + (fragments - 1) * length_indicator
        assert 8 * sent == plan["packet_slots"] * (block_bits[layer["mode"]] - 8 * rlc_and_mac)


def test_the_full_match_needs_less_than_half_of_what_its_highest_peak_does(
    layercast: Program, tmp_path: Path
) -> None:
    match = EXAMPLES / "full-match.toml"
    script = EXAMPLES / "full-match/make_sizes.py"
    table = subprocess.check_output([sys.executable, script], text=True)
    assert table == (EXAMPLES / "full-match/sizes.csv").read_text()
    plan = layercast.json("plan", match)
    assert plan["min_budget"] <= plan["budget"] <= 1.02 * plan["min_budget"]
    assert plan["budget"] < plan["peak_budget"] / 2
    assert 0 < plan["groups"][0]["shed"]["segments"] <= 0.005 * 5400

    start = ("--segments", 20, "--phones", 200, "--out", tmp_path)
    assert layercast.json("simulate", match, *start)["verdict"] == "kept"


def test_half_time_breaks_a_promise_that_the_match_keeps(
    layercast: Program, tmp_path: Path
) -> None:
    smaller = ("--phones", 200, *SMALLER, "--set", "budget=115")
    command = ("simulate", EXAMPLES / "half-time.toml", *smaller, "--out")
    verdict = layercast.json(*command, tmp_path / "break", status=1)
    assert "concourse" in verdict["reasons"][0]
    assert layercast.json(*command, tmp_path / "match", "--set", "event=")["verdict"] == "kept"


def test_sparse_codes_trade_slots_for_work(layercast: Program, tmp_path: Path) -> None:
    run_example(layercast, "sweeps/work-against-density.sh", tmp_path, *SMALLER)
    work, budgets = column(tmp_path, "mean_multiply_adds"), column(tmp_path, "min_budget")
    assert work[0] < work[-1] and budgets[0] > budgets[-1]


def test_layers_need_fewer_slots_than_simulcast_or_one_stream(
    layercast: Program, tmp_path: Path
) -> None:
    run_example(layercast, "sweeps/layers-against-simulcast.sh", tmp_path, *SMALLER)
    for row in table_in(tmp_path):
        rivals = (int(row[f"compare.{name}.min_budget"]) for name in ("simulcast", "one-stream"))
        assert int(row["compare.layered.min_budget"]) < min(rivals)


def test_the_published_success_rates_are_met(layercast: Program, tmp_path: Path) -> None:
    segments = 2000
    script = "sweeps/success-against-spare-packets.sh"
    run_example(layercast, script, tmp_path, "--segments", str(segments))
    for source, sent, published in ((10, 25, 0.99518), (20, 35, 0.99878), (50, 65, 0.87728)):
        (row,) = (r for r in table_in(tmp_path / f"k{source}") if r["coding.packets"] == str(sent))
        sigma = (published * (1 - published) / segments) ** 0.5
        assert float(row["groups.everyone.measured"]) == pytest.approx(published, abs=3 * sigma)


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the package ffmpeg")
def test_the_good_seat_plays_a_truer_picture_than_the_bad_one(
    layercast: Program, tmp_path: Path
) -> None:
    out = tmp_path / "a 100% video"
    run_example(layercast, "real-video/run.sh", out, CLIP_SECONDS="2")

    def psnr(seat: str) -> float:
        command = ["ffmpeg", "-i", f"{seat}.mp4", "-i", "high.mp4", "-lavfi", "psnr", "-f", "null"]
        log = subprocess.run([*command, "-"], cwd=out, capture_output=True, text=True).stderr
        return float(re.findall(r"average:([0-9.]+)", log)[0])

    assert psnr("good-seat") > psnr("bad-seat") + 2
    assert psnr("good-seat") > 30


def test_three_cameras_keep_their_promises_through_half_time(
    layercast: Program, tmp_path: Path
) -> None:
    shorter = ["--phones=1000", "--segments=20", "--set=move.*.at_s=10", "--set=event.1.at_s=10"]
    scenario = EXAMPLES / "three-cameras.toml"
    verdict = layercast.json("simulate", scenario, *shorter, "--out", tmp_path / "run")
    groups = {group["name"]: group for group in verdict["groups"]}
    assert verdict["verdict"] == "kept" and len(groups) == 8
    assert groups["concourse/goal-cam"]["visitors"] > 5 * groups["concourse/goal-cam"]["phones"]
