"""Measuring a venue with `probe`, and planning from its records."""

import math
import random
import signal
from pathlib import Path

import pytest

from program import Program, write_scenario
from studio import Studio, wait_for

CELL = """
budget = 600
[video]
layer_kbps = [1000]
[[group]]
name = "stand"
phones = 100
target_layer = 1
"""


@pytest.mark.needs(clock=True)
def test_a_record_has_the_losses_of_the_way_and_none_after_the_probe_ends(
    layercast: Program, studio: Studio, tmp_path: Path
) -> None:
    record, url = tmp_path / "seat.probe", f"udp://127.0.0.1:{studio.port}"
    recorder = studio.start("probe", "record", url, "--out", record)
    assert recorder.stderr and "Recording" in recorder.stderr.readline()
    sender = studio.start("probe", "send", studio.to, "--interval-ms", 10)
    heard = iter(range(10**9))
    with studio.relaying(lambda: next(heard) % 4 == 1):
        wait_for(lambda: record.read_text().count("heard") > 100)
        sender.send_signal(signal.SIGINT)
        assert sender.wait(timeout=120) == 0 and recorder.wait(timeout=120) == 0

    fit = layercast.json("fit", record)
    assert fit["trace"]["packets"] > 100 and 0.15 < fit["trace"]["mean_loss"] < 0.6
    assert fit["replay_line"] == f'trace = {{ file = "{record}" }}'
    refusals: list[tuple[list[object], str]] = [
        (["probe", "record", url, "--out", record], "left alone"),
        (["probe", "record", url], "needs --out"),
        (["probe", "send", url, "--bytes", 70000], "MTU"),
        (["probe", "send", url, "--interval-ms", 0], "from 0.1"),
        (["probe", "play", url], "send or record"),
        (["fit", record, "--format=received-seq", "--interval-ms=10"], "give the file alone"),
    ]
    for words, cure in refusals:
        assert cure in layercast(*words, status=2).stderr
    layercast("probe", "record", url, "--out", tmp_path / "deaf.probe", "--seconds=0.1", status=1)


def test_a_plan_from_records_is_within_a_tenth_of_one_from_the_true_channel(
    layercast: Program, tmp_path: Path
) -> None:
    loss, fade_ms, interval_ms = 0.2, 40, 5
    memory = math.exp(-interval_ms / (fade_ms * (1 - loss)))
    for seat in range(2):
        chance, is_faded = random.Random(seat), False
        lines = ["layercast-probe 1", f"probe 7 {interval_ms * 10**6} 0"]
        for turn in range(600_000 // interval_ms):
            is_faded = chance.random() < loss + (is_faded - loss) * memory
            lines += [] if is_faded else [f"heard {1000 * interval_ms * turn} {turn} {turn}"]
        (tmp_path / f"seat-{seat}.probe").write_text("\n".join([*lines, "until 600000000\n"]))

    true, measured = (
        layercast.json("plan", write_scenario(tmp_path, CELL + channel))["min_budget"]
        for channel in (f"loss = {loss}\nburst_ms = {fade_ms}", 'trace = { file = "seat-*.probe" }')
    )
    assert measured == pytest.approx(true, rel=0.1)
