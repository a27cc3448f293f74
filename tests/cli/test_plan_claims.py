"""Scenarios on which a planner can be confidently wrong, each with the right result."""

import math
import random
from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from program import EXAMPLES, THREE_MODES, Program, write_scenario

pytestmark = pytest.mark.needs(cores=1)

HALF_TIME = EXAMPLES / "half-time.toml"
OWN_FRAME = ("--set", "spread_ms=0")
BOTH_WAYS = pytest.mark.parametrize("spread", [(), OWN_FRAME], ids=["spread", "own-frame"])


def one_group(directory: Path, top: str, channel: str, target: int) -> Path:
    group = f'[[group]]\nname = "a"\nphones = 2000\ntarget_layer = {target}\n{channel}\n'
    return write_scenario(directory, f"{top}\n{group}")


def traced(directory: Path, lost: list[bool], interval_ms: int) -> str:
    (directory / "walk.txt").write_text("".join(f"{packet:d}\n" for packet in lost))
    return f'trace = {{ file = "walk.txt", format = "1-is-lost", interval_ms = {interval_ms} }}'


def at_random(packets: int, loss: float, stays: float) -> list[bool]:
    """Outages that begin with chance `loss`, and go on with chance `stays`."""
    draw = random.Random(packets)
    lost = [False]
    while len(lost) < packets:
        lost.append(draw.random() < (stays if lost[-1] else loss))
    return lost


def at_smallest_budget(layercast: Program, *plan: Any) -> tuple[str, str]:
    smallest = layercast.json("plan", *plan, "--best-effort")["min_budget"]
    return ("--set", f"budget={smallest}")


@BOTH_WAYS
def test_the_bound_holds_on_a_periodic_trace(
    layercast: Program, tmp_path: Path, spread: tuple[str, ...]
) -> None:
    sleeping = [packet % 512 < 64 for packet in range(4096 * 32)]
    top = "budget = 1\npacket_bytes = 100\nvideo.layer_packets = [38, 88]"
    scenario = one_group(tmp_path, top, traced(tmp_path, sleeping, 10), 2)
    options = (scenario, *spread, *at_smallest_budget(layercast, scenario, *spread))
    bound = layercast.json("plan", *options)["groups"][0]["worst_success"]
    share = layercast.json("simulate", *options, "--out", tmp_path / "run")["groups"][0]["share"]
    assert bound >= 0.995 and share >= bound - 0.003


@pytest.mark.parametrize("loss", [0.35, 0.45, 0.49, 0.499, 0.5])
def test_the_worst_phone_is_found_inside_its_range(
    layercast: Program, tmp_path: Path, loss: float
) -> None:
    top = "budget = 1\npacket_bytes = 16\nvideo.layer_packets = [20, 20]"
    scenario = one_group(tmp_path, top, "loss = [0.3, 0.5]\nburst_packets = 1", 2)
    options = (scenario, *at_smallest_budget(layercast, scenario))
    seat = ("--freeze", "--set", f"group.a.loss={loss}", "--out", tmp_path / "run")
    # Phones whose losses alternate fail together on a segment's coefficients, so it takes many.
    long_run = ("--phones", 20, "--set", "segments=3000")
    assert layercast.json("simulate", *options, *seat, *long_run)["groups"][0]["share"] > 0.993


def test_advice_fits_every_segment(layercast: Program, tmp_path: Path) -> None:
    (tmp_path / "sizes.csv").write_text("layer1,layer2\n40000,400000\n150000,100000\n")
    scenario = one_group(tmp_path, 'budget = 100\nvideo.sizes = "sizes.csv"', "loss = 0.1", 2)
    advice = layercast.json("plan", scenario, status=3)["would_fit"]
    assert advice["limiting_target"] == 0 and advice["top_target"] is None
    rows = [(40000, 400000), (150000, 100000)]
    smaller = [",".join(f"{size * advice['video_share']:.0f}" for size in row) for row in rows]
    (tmp_path / "sizes.csv").write_text("\n".join(["layer1,layer2", *smaller]))
    assert layercast.json("plan", scenario)["feasible"]


@BOTH_WAYS
def test_every_budget_from_the_smallest_is_accepted_and_bitrate_does_not_fall(
    layercast: Program, tmp_path: Path, spread: tuple[str, ...]
) -> None:
    top = "budget = 1\npromise = 0.999\npacket_bytes = 64\nvideo.layer_packets = [1, 2, 2, 2, 1]"
    scenario = one_group(tmp_path, top, traced(tmp_path, at_random(20_000, 0.04, 0.6), 20), 3)
    smallest = layercast.json("plan", scenario, *spread, status=3)["min_budget"]
    sweep = ("--vary", f"budget={smallest}:{smallest + 24}:1", "--out", tmp_path / "study")
    points = layercast.json("sweep", scenario, *spread, *sweep)["points"]
    assert all(point["feasible"] and point["min_budget"] == smallest for point in points)
    best = 0.0
    for point in points:
        assert point["mean_kbps"] >= 0.995 * best
        best = max(best, point["mean_kbps"])


def test_a_later_attempt_does_not_replace_a_richer_plan(layercast: Program, tmp_path: Path) -> None:
    top = "budget = 18\npromise = 0.999\npacket_bytes = 64\nvideo.layer_packets = [1, 2, 2, 2, 1]"
    scenario = one_group(tmp_path, top, traced(tmp_path, at_random(20_000, 0.04, 0.6), 20), 3)
    assert layercast.json("plan", scenario)["mean_kbps"] > 4


def test_no_packet_goes_to_a_margin_that_the_certificate_does_not_need(layercast: Program) -> None:
    dense = ("--set", "budget=760", "--set", "coding.scheme=systematic", *OWN_FRAME)
    plan = layercast.json("plan", EXAMPLES / "tight-cell.toml", *dense)
    assert plan["mean_kbps"] > 3316
    shuffled = layercast.json("plan", EXAMPLES / "tight-cell.toml", *dense[:2], *OWN_FRAME)
    assert shuffled["mean_kbps"] > max(3311, 0.9975 * plan["mean_kbps"])
    assert all(group["worst_success"] >= 0.995 for group in plan["groups"] + shuffled["groups"])


def test_a_mild_trace_keeps_a_strict_promise_but_claims_no_low_risk(
    layercast: Program, tmp_path: Path
) -> None:
    top = "budget = 100\npromise = 0.99999\nvideo.layer_kbps = [300]"
    scenario = one_group(tmp_path, top, traced(tmp_path, at_random(100_000, 0.01, 0.01), 10), 1)
    plan = layercast.json("plan", scenario)
    assert 41 <= plan["min_budget"] <= 47 and plan["risk"] > 0.9
    assert "too short to show a lower risk" in layercast("plan", scenario).stdout


def test_best_effort_degrades_smoothly(layercast: Program, tmp_path: Path) -> None:
    sweep = ("--vary", "group.*.burst_ms=100:500:50", "--out", tmp_path / "study")
    points = layercast.json("sweep", EXAMPLES / "long-fades.toml", *sweep)["points"]
    shares = [point["groups"][0]["predicted"] for point in points]
    assert not points[-1]["feasible"]
    assert all(0 <= before - after + 0.003 < 0.03 for before, after in zip(shares, shares[1:]))


def test_best_effort_gains_bitrate_with_the_budget(layercast: Program, tmp_path: Path) -> None:
    sweep = ("--vary", "budget=300:900:50", "--out", tmp_path / "study")
    points = layercast.json("sweep", EXAMPLES / "long-fades.toml", *sweep)["points"]
    rates = [point["mean_kbps"] for point in points]
    assert all(after >= 0.99 * before for before, after in zip(rates, rates[1:]))


def test_the_spread_is_the_least_that_serves(layercast: Program) -> None:
    def plan(*settings: str) -> Any:
        options = [word for setting in settings for word in ("--set", setting)]
        return layercast.json("plan", EXAMPLES / "long-fades.toml", *options, "--best-effort")

    chosen = plan("budget=1400")
    assert 0 < chosen["spread_ms"] < 750
    dense = ("budget=1400", "coding.scheme=systematic")
    best = plan(*dense, "spread_ms=750")["mean_kbps"]
    assert plan(*dense, f"spread_ms={chosen['spread_ms']}")["mean_kbps"] >= 0.9975 * best
    assert plan(*dense, f"spread_ms={chosen['spread_ms'] - 150}")["mean_kbps"] < 0.9975 * best
    assert plan("budget=5000")["spread_ms"] == 0
    assert plan("group.*.burst_ms=0", "budget=700")["spread_ms"] == 0


def test_neighbouring_blocks_share_no_slot(layercast: Program) -> None:
    longer = ("--set", "deadline_ms=3000", "--set", "budget=960")
    plan = layercast.json("plan", EXAMPLES / "long-fades.toml", *longer)
    owned = [slot for slot, layer in enumerate(plan["schedule"]) if layer]
    assert plan["spread_ms"] > 1000 and owned[-1] < 960 * (1000 + plan["spread_ms"]) / 1000
    assert sorted(slot % 960 for slot in owned) == list(range(960))


def test_simulcast_wins_from_the_overhead_that_is_named(layercast: Program) -> None:
    def plan(overhead: float) -> Any:
        setting = f"video.layering_overhead={overhead}"
        return layercast.json("plan", EXAMPLES / "tight-cell.toml", "--compare", "--set", setting)

    def simulcast_over_layers(overhead: float) -> float:
        rows = {row["name"]: row["min_budget"] for row in plan(overhead)["compare"]}
        return float(rows["simulcast"] / rows["layered"])

    assert simulcast_over_layers(0) > 1.3
    assert abs(simulcast_over_layers(plan(0)["simulcast_wins_at_overhead"]) - 1) < 0.015


def test_no_budget_is_enough_if_a_step_can_hold_the_block(
    layercast: Program, tmp_path: Path
) -> None:
    top = "budget = 240\nspread_ms = 0\nvideo.layer_packets = [20]"
    scenario = one_group(tmp_path, top, "gilbert_elliott = {p = 0.3, r = 1, step_ms = 1000}", 1)
    plan = layercast.json("plan", scenario, status=3)
    claim = plan["groups"][0]
    assert plan["min_budget"] is None and 0.65 < claim["worst_success"] <= 1 - 0.3 / 1.3
    run = layercast.json("simulate", scenario, "--best-effort", "--out", tmp_path / "run", status=1)
    assert abs(run["groups"][0]["share"] - claim["mean_success"]) < 0.006


def test_the_bound_holds_at_every_phase_of_a_step(layercast: Program, tmp_path: Path) -> None:
    top = (
        "budget = 23\npacket_bytes = 16\nsegment_ms = 200\ndeadline_ms = 200\nspread_ms = 0\n"
        "air = {period_ms = 40, on_ms = 20}\nvideo.layer_packets = [1, 4, 4]"
    )
    steps = "gilbert_elliott = {p = 0.95, r = 1, step_ms = 103.46514621997834}"
    scenario = one_group(tmp_path, top, steps, 3)
    assert not layercast.json("plan", scenario, status=3)["feasible"]
    options = (scenario, *at_smallest_budget(layercast, scenario))
    bound = layercast.json("plan", *options)["groups"][0]["worst_success"]
    share = layercast.json("simulate", *options, "--out", tmp_path / "run")["groups"][0]["share"]
    assert share >= bound - 0.001 >= 0.994


@pytest.mark.parametrize(
    "packets, stray", [(20_000, -1), (20_001, -1), (20_000, 9001)], ids=["whole", "seam", "noise"]
)
def test_no_phone_keeps_an_offset_that_fails(
    layercast: Program, tmp_path: Path, packets: int, stray: int
) -> None:
    period = (
        "01100100000110000000100100011110010010010110000100"
        "00100100001000000000100100101101010001000000000100"
    )
    lost = [period[packet % 100] == "1" or packet == stray for packet in range(packets)]
    top = (
        "budget = 67\npacket_bytes = 16\nsegment_ms = 200\ndeadline_ms = 200\nspread_ms = 0\n"
        "video.layer_packets = [25, 10]"
    )
    scenario = one_group(tmp_path, top, traced(tmp_path, lost, 2), 2)
    options = (scenario, *at_smallest_budget(layercast, scenario))
    assert layercast.json("plan", *options)["groups"][0]["worst_success"] >= 0.995
    layercast("simulate", *options, "--out", tmp_path / "run")
    misses = Counter(
        row["phone"] for row in layercast.export(tmp_path / "run") if row["layer"] != "2"
    )
    assert max(misses.values(), default=0) <= 2


def test_the_risk_allows_for_a_bad_state_that_lasts(layercast: Program, tmp_path: Path) -> None:
    top = (
        "budget = 2\nsegment_ms = 2000\npromise = 0.95\nair = {period_ms = 40, on_ms = 14}\n"
        "spread_ms = 750\npacket_bytes = 16\nvideo.layer_packets = [1]\ncoding.packets = 2"
    )
    chain = "gilbert_elliott = {p = 0.0031, r = 0.1, loss_good = 0.02, loss_bad = 0.7}"
    plan = layercast.json("plan", one_group(tmp_path, top, chain, 1), "--phones", 10)
    # Of 1,200 seeds, 17 break.
    assert 0.01 < plan["risk"] < 0.03


TWO_MODES = """
[[mode]]
name = "slow"
packet_bytes = 32
[[mode]]
name = "fast"
packet_bytes = 48
"""


def test_a_header_in_any_mode_shows_that_a_target_is_empty(
    layercast: Program, tmp_path: Path
) -> None:
    (tmp_path / "sizes.csv").write_text("layer1,layer2\n0,2529\n")
    top = (
        'budget = 100\nsegments = 30\nsegment_ms = 200\nvideo.sizes = "sizes.csv"\n'
        f'coding = {{ mode = ["slow", "fast"], packets = [3, 97] }}\n{TWO_MODES}'
    )
    scenario = one_group(tmp_path, top, "loss = 0.3", 1)
    claim = layercast.json("plan", scenario)["groups"][0]
    run = layercast.json("simulate", scenario, "--out", tmp_path / "run")
    assert run["groups"][0]["share"] == 1
    assert claim["mean_success"] >= claim["worst_success"] > 0.9999


def test_protecting_a_tiny_group_takes_no_more_than_its_worst_phone(
    layercast: Program, tmp_path: Path
) -> None:
    top = "budget = 200\nvideo.layer_kbps = [300]"
    tiny = (one_group(tmp_path, top, "loss = [0.3, 0.4]\nburst_ms = 150", 1), "--phones", 1)
    worst = layercast.json("plan", *tiny)
    group = layercast.json("plan", *tiny, "--set", "protect=group")
    assert group["min_budget"] <= worst["min_budget"] and group["risk"] < 1.2 * worst["risk"]


def test_the_air_rate_is_that_of_the_packets_sent(layercast: Program, tmp_path: Path) -> None:
    lte = THREE_MODES
    options = at_smallest_budget(layercast, lte)
    plan = layercast.json("plan", lte, *options)
    sent = sum(
        layer["packets"] * (16 + layer["packet_bytes"] - (-20 // layer["source_packets"]))
        for layer in plan["layers"]
    )
    assert plan["air_kbps"] == plan["min_budget_kbps"] == pytest.approx(sent * 8 / 1000)
    unused = lte.read_text().replace("mode_loss = {", "mode_loss = { huge = 1,")
    scenario = write_scenario(tmp_path, f'{unused}[[mode]]\nname = "huge"\npacket_bytes = 8000\n')
    assert layercast.json("plan", scenario, *options)["air_kbps"] == pytest.approx(
        plan["air_kbps"], rel=0.01
    )


def test_a_plan_says_when_it_leaves_events_out(layercast: Program) -> None:
    assert "leaves out the scenario's 2 events" in layercast("plan", HALF_TIME).stdout
    assert layercast.json("plan", HALF_TIME)["events_left_out"] == 2
    assert "event" not in layercast("plan", EXAMPLES / "long-fades.toml").stdout


@pytest.mark.parametrize("budget", [50, 90])
def test_offers_fit_with_your_own_packets(layercast: Program, tmp_path: Path, budget: int) -> None:
    own = (write_scenario(tmp_path), "--set", f"budget={budget}", "--set", "coding.packets=[30,20]")
    plan = layercast.json("plan", *own)
    offers, text = plan["would_fit"], layercast("plan", *own).stdout
    assert not plan["feasible"] and "plan_for" not in text
    assert f"budget = {plan['min_budget']}, without coding.packets" in text
    share = offers["video_share"]
    for change in (
        f"video.layer_packets=[{math.ceil(10 * share)},{math.ceil(30 * share)}]",
        f"group.near.target_layer={offers['top_target']}",
    ):
        assert layercast.json("plan", *own, "--set", change)["feasible"], change
    assert offers["coverage"] is None


def test_a_refusal_offers_the_longest_spread_only_if_that_fits(layercast: Program) -> None:
    arena = (EXAMPLES / "kestrel-arena.toml", "--set", "budget=970", "--set", "spread_ms=750")
    assert "spread_ms = 950, which leaves 50 ms" in layercast("plan", *arena, status=3).stdout
    assert layercast.json("plan", *arena, "--set", "spread_ms=950")["feasible"]
    refusal = layercast.json("plan", *arena, "--set", "budget=950", status=3)
    assert refusal["would_fit"]["spread_ms"] is None
