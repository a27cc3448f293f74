"""The plan command, and the refusal that every command shares."""

import socket
import subprocess
from collections import Counter
from pathlib import Path

from program import EXAMPLES, Program, write_scenario

TIGHT_CELL = EXAMPLES / "tight-cell.toml"


def test_the_schedule_holds_each_layers_packets(layercast: Program) -> None:
    plan = layercast.json("plan", TIGHT_CELL)
    assert plan["feasible"] and sum(layer > 0 for layer in plan["schedule"]) == plan["budget"]
    assert len(plan["schedule"]) <= plan["budget"] * (1000 + plan["spread_ms"]) // 1000
    assert plan["min_budget_at_promise"] < plan["min_budget"] <= plan["budget"]
    slots = Counter(plan["schedule"])
    assert [slots[number] for number in (1, 2, 3, 4)] == [x["packets"] for x in plan["layers"]]
    for group in plan["groups"]:
        assert 0.995 <= group["worst_success"] <= group["mean_success"]
        assert group["worst_success_is"] in ("exact", "bound")


def test_one_slot_less_than_the_smallest_budget_is_refused(layercast: Program) -> None:
    smallest = layercast.json("plan", TIGHT_CELL)["min_budget"]
    layercast("plan", TIGHT_CELL, "--set", f"budget={smallest}")
    refusal = layercast.json("plan", TIGHT_CELL, "--set", f"budget={smallest - 1}", status=3)
    assert not refusal["feasible"] and refusal["min_budget"] == smallest


def test_a_refusal_says_its_cause_before_it_has_its_offers(
    layercast: Program, tmp_path: Path
) -> None:
    command = [str(layercast.path), "plan", str(write_scenario(tmp_path)), "--set", "budget=50"]
    # Unlike a pipe, this keeps each write apart.
    ours, its = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, its:
        assert subprocess.run(command, stdout=its.fileno(), timeout=600).returncode == 3
        its.close()
        cause, offers = (ours.recv(4096).decode() for _ in range(2))
    assert "too small" in cause and "Smallest budget" in cause and "would fit" not in cause
    assert "Any one of these would fit" in offers


def test_the_text_says_which_slots_a_rate_is_for_and_which_plan_a_headroom(
    layercast: Program, tmp_path: Path
) -> None:
    options = ("--set", "coding.packets=[30,50]")
    text = layercast("plan", write_scenario(tmp_path), *options).stdout
    assert "90 slots (80 in use, at " in text and "Video headroom: this plan keeps" in text


TWO_MODES = """
budget = 100
video.layer_kbps = [600]
mode = [{ name = "sturdy", packet_bytes = 250 }, { name = "fast", packet_bytes = 2000 }]
[[group]]
name = "near"
phones = 900
target_layer = 1
loss = 0.02
[[group]]
name = "far"
phones = 100
target_layer = 1
loss = 0.02
mode_loss = { fast = 0.95 }
"""


def test_budgets_in_different_modes_are_compared_in_slots_alone(
    layercast: Program, tmp_path: Path
) -> None:
    scenario = write_scenario(tmp_path, TWO_MODES)
    plan = layercast.json("plan", scenario, status=3)
    assert plan["air_kbps"] > plan["min_budget_kbps"]
    budgets, rest = layercast("plan", scenario, status=3).stdout.split("\n\n", 1)
    assert f"{plan['min_budget']} slots" in budgets and "kbit/s" not in budgets
    assert f"its packets come to {plan['air_kbps']:,.0f} kbit/s" in rest


def test_a_group_that_no_loss_can_save_has_no_headroom(layercast: Program, tmp_path: Path) -> None:
    words = ("plan", write_scenario(tmp_path, TWO_MODES), "--best-effort")
    near, far = (group["headroom"] for group in layercast.json(*words)["groups"])
    assert near["loss"] > 0.02 and near["none_will_do"] == []
    assert far.pop("none_will_do") == ["loss", "burst_ms"]
    assert far == {"loss": None, "burst_ms": None, "sinr_db": None}
    assert "far none will do none will do" in " ".join(layercast(*words).stdout.split())


def test_a_refusal_says_who_needs_what_and_what_would_fit(layercast: Program) -> None:
    plan = layercast.json("plan", TIGHT_CELL)
    text = layercast("plan", TIGHT_CELL, "--set", "budget=710", status=3).stdout
    assert f"set by {plan['limiting_group']}" in text
    assert f"Without the margin: {plan['min_budget_at_promise']} slots" in text
    for remedy in (f"budget = {plan['min_budget']}", "plan_for = 0.99", "% of its bitrate"):
        assert remedy in text


def test_a_refusal_names_corruption_that_no_budget_overcomes(layercast: Program) -> None:
    text = layercast("plan", TIGHT_CELL, "--set", "group.concourse.corrupt=0.001", status=3).stdout
    assert "Corrupted packets alone spoil 3.7" in text and "more than any budget" in text


def test_best_effort_and_own_packets_are_not_refused(layercast: Program, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path)
    assert not layercast.json("plan", scenario, "--set", "budget=45", "--best-effort")["feasible"]
    own = layercast.json("plan", scenario, "--set", "coding.packets=[12, 33]")
    assert not own["feasible"] and [layer["packets"] for layer in own["layers"]] == [12, 33]


def test_compare_adds_seven_other_ways(layercast: Program) -> None:
    rows = layercast.json("plan", TIGHT_CELL, "--compare")["compare"]
    names = [
        "layered",
        "one-stream",
        "equal-overhead",
        "simulcast",
        "independent-loss",
        "no-spread",
        "block-fec",
        "unicast",
    ]
    assert [row["name"] for row in rows] == names
    assert all(row["min_budget"] > rows[0]["min_budget"] for row in rows[1:4] + rows[5:])
    assert all(name in layercast("plan", TIGHT_CELL, "--compare").stdout for name in names)


def test_the_bursty_group_falls_only_if_bursts_are_ignored(
    layercast: Program, tmp_path: Path
) -> None:
    run = ("simulate", EXAMPLES / "same-average.toml", "--phones", 2000, "--segments", 10, "--out")
    assert layercast.json(*run, tmp_path / "aware")["verdict"] == "kept"
    groups = layercast.json(*run, tmp_path / "blind", "--assume-independent", status=1)["groups"]
    steady, bursty = (group["reached"] / group["present"] for group in groups)
    assert steady >= 0.99 > bursty
    assert abs(bursty - groups[1]["predicted"]) < 0.025
