"""Planning for a venue that was measured at several spots."""

import random
from pathlib import Path

from program import Program, write_scenario

CELL = """budget = 400
segments = 200
[video]
layer_kbps = [400]
[[group]]
name = "stand"
phones = 300
target_layer = 1
"""
TRACE = '{{ file = "{}", format = "1-is-lost", interval_ms = 20 }}'


def record(path: Path, loss: float, outage_packets: int = 1) -> None:
    draws = random.Random(path.name)
    fates = ("1" if draws.random() < loss else "0" for _ in range(30_000 // outage_packets))
    path.write_text("".join(fate * outage_packets for fate in fates))


def test_the_hardest_spot_sets_the_budget_and_gets_its_promise(
    layercast: Program, tmp_path: Path
) -> None:
    record(tmp_path / "seat-box.txt", 0.01)
    record(tmp_path / "seat-pillar.txt", 0.08, outage_packets=15)
    record(tmp_path / "seat-stairs.txt", 0.12)

    def min_budget(files: str, *options: str) -> int:
        scenario = write_scenario(tmp_path, CELL + "trace = " + TRACE.format(files))
        return int(layercast.json("plan", scenario, *options)["min_budget"])

    # The pillar loses less than the stairs, but in long outages.
    box, pillar, stairs = (min_budget(f"seat-{name}.txt") for name in ("box", "pillar", "stairs"))
    assert box < stairs < pillar
    assert abs(min_budget("seat-*.txt", "--set", "group.stand.coverage=0.33") - box) <= 1
    budget = min_budget("seat-*.txt")
    assert abs(budget - pillar) <= 2

    scenario = write_scenario(tmp_path, CELL + "trace = " + TRACE.format("seat-*.txt"))
    run = ("simulate", scenario, "--set", f"budget={budget}", "--out", tmp_path / "run")
    (group,) = layercast.json(*run)["groups"]
    # Only the third of the phones that sit by the pillar miss any, and at most 0.5% plus chance.
    assert group["reached"] / group["present"] >= 1 - 1.5 * 0.005 / 3


def test_a_trace_for_each_mode_decides_which_is_worth_sending(
    layercast: Program, tmp_path: Path
) -> None:
    record(tmp_path / "slow.txt", 0.02)
    traces = f"[group.mode_trace]\nslow = {TRACE.format('slow.txt')}\n"
    traces += f"fast = {TRACE.format('fast.txt')}\n"
    modes = "mode = [{name = 'slow', packet_bytes = 500}, {name = 'fast', packet_bytes = 1000}]\n"
    scenario = write_scenario(tmp_path, modes + CELL + traces)
    for loss, best in ((0.1, "fast"), (0.7, "slow")):
        record(tmp_path / "fast.txt", loss)
        budget = ("--set", f"budget={layercast.json('plan', scenario)['min_budget']}")
        assert layercast.json("plan", scenario, *budget)["layers"][0]["mode"] == best
        verdict = layercast.json("simulate", scenario, *budget, "--out", tmp_path / best)
        assert verdict["verdict"] == "kept"
