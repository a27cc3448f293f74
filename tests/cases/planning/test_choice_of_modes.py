"""Seeded scenarios, whose plan is held against every choice of modes that a user could type.

SEEDS=0:60 tests/cases/try Y18 tries other seeds, which take up to minutes each.
"""

import itertools
import json
import os
import random
from pathlib import Path
from typing import Any

from cases.harness.case import EXAMPLES
from cases.harness.claims import layercast
from cases.harness.tables import record, sum_up
from cases.marks import case
from cases.planning.scenarios import event, group, scenario

Plan = dict[str, Any]
ACCEPTED_RISK = 1e-4
# Faster codes and a shorter spread may each cost 0.25% of the bitrate, which is only sampled.
LEAST_BITRATE = 0.99


def on_lte(draw: random.Random) -> tuple[dict[str, Any], list[str], list[dict[str, Any]]]:
    mcs = sorted(draw.sample([2, 4, 7, 9, 14, 20], 3))
    worst = draw.uniform(6, 16)
    fading = draw.choice([False, False, {"doppler_hz": draw.choice([2, 8]), "rician_k": 5}])
    channels = [
        {"sinr_db": [worst + more - 6, worst + more + 10], "fading": fading, "coverage": 0.7}
        for more in (0, draw.uniform(2, 8))
    ]
    carrier = {"standard": "lte-broadcast", "mhz": 10, "subframes": 10, "mcs": mcs}
    return {"carrier": carrier}, [f"mcs-{each}" for each in mcs], channels


def on_own_radio(draw: random.Random) -> tuple[dict[str, Any], list[str], list[dict[str, Any]]]:
    payloads = {"a": 300, "b": draw.randrange(400, 700), "c": draw.randrange(800, 1400)}
    channels = []
    for far in (1, draw.uniform(0.2, 0.8)):
        middle = far * draw.uniform(0.1, 0.6)
        extra = {"b": [0, middle], "c": [middle / 4, min(2.2 * middle, 0.97)]}
        bursts = draw.choice([{}, {"burst_ms": 30}])
        channels.append({"loss": [0.01, 0.1], "mode_loss": extra, "coverage": 0.8, **bursts})
    modes = [{"name": name, "packet_bytes": size} for name, size in payloads.items()]
    keys = {"mode": modes, "budget": 1000, "coding": {"bearers": draw.choice(["fixed", "free"])}}
    return keys, list(payloads), channels


def generated(seed: int) -> tuple[Path, list[str], int]:
    draw = random.Random(seed)
    keys, modes, channels = draw.choice([on_lte, on_own_radio])(draw)
    layers = draw.choice([2, 2, 3])
    video = {
        "layer_kbps": list(itertools.accumulate(draw.randrange(80, 400) for _ in range(layers)))
    }
    feature = draw.choice(["plain", "plain", "sizes", "shed", "cap", "event", "renditions"])
    if feature in ("sizes", "shed", "cap"):
        video |= {"variation": 0.4, "capped": feature == "cap"}
    if feature == "renditions":
        video["renditions"] = True
    if feature == "event":
        keys["event"] = [event(4, 3, "far", loss=0.2, planned=True)]
    groups = [
        group("far", draw.choice([40, 5000]), 1, **channels[0]),
        group("near", 5000, draw.randrange(3), **channels[1]),
    ]
    file = scenario(segments=12, shed_peaks=feature == "shed", video=video, group=groups, **keys)
    return file, modes, layers


def shed(plan: Plan) -> int:
    return sum(each["shed"]["segments"] for each in plan["groups"])


def beats(rival: Plan, plan: Plan) -> bool:
    if not rival["feasible"] or not plan["feasible"]:
        return rival["feasible"]
    risk, its_risk = (max(each["risk"], ACCEPTED_RISK) for each in (plan, rival))
    if its_risk > risk or shed(rival) > shed(plan):
        return False
    return 3 * its_risk < risk or LEAST_BITRATE * rival["mean_kbps"] > plan["mean_kbps"]


def figures(plan: Plan) -> str:
    modes = "/".join(layer["mode"] for layer in plan["layers"])
    return f"{modes}: {plan['mean_kbps']:.0f} kbit/s, risk {plan['risk']:.1g}, {shed(plan)} shed"


def check(seed: int) -> None:
    file, modes, layers = generated(seed)
    least = layercast("plan", file)["min_budget"]
    if least is None or least > 1000:
        return
    budget = f"budget={min(round(least * random.Random(seed).choice([1.1, 1.5, 2, 4])), 1000)}"
    plan = layercast("plan", file, budget)
    rivals = (
        layercast("plan", file, budget, "--best-effort", f"coding.mode={json.dumps(choice)}")
        for choice in itertools.product(modes, repeat=layers)
    )
    better = [figures(rival) for rival in rivals if beats(rival, plan)]
    record(f"seed {seed}, {budget}", not better, "; ".join([figures(plan), *better]))
    record(
        f"seed {seed}, min_budget", plan["min_budget"] == least, f"{least}, {plan['min_budget']}"
    )


@case("Y18")
def test_no_plain_choice_of_modes_beats_the_plan() -> None:
    plan = layercast("plan", EXAMPLES / "lte-stadium.toml", "group.stands.fading=false")
    record("the stadium", plan["layers"][0]["seat_share"] == 1, figures(plan))
    for seed in range(*map(int, os.environ.get("SEEDS", "13:14").split(":"))):
        check(seed)
    sum_up()
