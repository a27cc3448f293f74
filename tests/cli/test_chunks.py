"""`video.chunk_ms` through the commands that need no clock."""

from pathlib import Path

from program import Program, write_scenario

SCENARIO = """
segments = 6
packet_bytes = 100
budget = 220
video = { files = "seg{segment}-L{layer}.bin", chunk_ms = 100 }
group = [{ name = "all", phones = 500, target_layer = 2, loss = 0.2, burst_ms = 80 }]
"""


def test_files_of_any_size_reach_the_phones_as_they_are(layercast: Program, tmp_path: Path) -> None:
    for segment in range(6):
        for layer, size in (1, 4000 - 700 * segment), (2, 1500 * segment):
            content = bytes(i * segment % 7 for i in range(size))
            (tmp_path / f"seg{segment}-L{layer}.bin").write_bytes(content)
    scenario = write_scenario(tmp_path, SCENARIO)
    plan = layercast.json("plan", scenario)
    whole = layercast.json("plan", scenario, "--set=video.chunk_ms=0", "--set=budget=400")
    assert plan["room_bytes"] == [4000, 7500] and plan["early_slots"] > 0
    assert plan["delay_ms"] == whole["delay_ms"] and "early_slots" not in whole

    verdict = layercast.json("simulate", scenario, "--out", tmp_path / "run")
    assert abs(verdict["mean_kbps"] / plan["mean_kbps"] - 1) < 0.01
    for segment in 0, 3:
        dump = tmp_path / f"dump-{segment}"
        layercast("explain", tmp_path / "run", "--phone=0", f"--segment={segment}", "--dump", dump)
        for layer in 1, 2:
            source = tmp_path / f"seg{segment}-L{layer}.bin"
            assert (dump / f"layer{layer}.bin").read_bytes() == source.read_bytes()

    told = layercast("plan", scenario, "--set=video.chunk_ms=1001", status=2).stderr
    assert "must be from 4 to the segment_ms of 1000" in told
