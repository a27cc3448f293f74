"""Seeded scenarios in which moves, events, streams and peaks coincide. Each figure is applied.

SEEDS=100:600 tests/cases/try T700 tries other seeds, with SLOW=1 also traces and steps,
with FADING=1 seats that fade, and with CARRIERS=1 every standard carrier.
"""

import os
import random

from cases.harness.claims import layercast, write_trace
from cases.harness.tables import record, sum_up
from cases.marks import case
from cases.planning.scenarios import LTE, TWO_MODES, advice_for, event, group, move, scenario, sizes

SEGMENTS = 40
SMALL_CARRIERS = [
    LTE | {"mhz": 5, "mcs": [2, 4], "subframes": 9},
    LTE | {"mcs": [4], "packet_slots": 2},
    {"standard": "5g-broadcast", "mhz": 6, "mcs": [1, 3]},
    {"standard": "nr-mbs", "mhz": 10, "mcs": [3, 6]},
    {"standard": "wifi", "rates": [6, 12]},
]


def some_channel(draw):
    loss = round(draw.uniform(0.02, 0.3), 3)
    kinds = [{"loss": loss}, {"loss": [0, loss]}, {"loss": [loss / 2, loss], "burst_ms": 20}]
    if os.environ.get("SLOW"):
        write_trace(f"{loss}.txt", [draw.random() < loss for _ in range(20000)])
        kinds += [
            {"trace": {"file": f"{loss}.txt", "format": "1-is-lost", "interval_ms": 10}},
            {"gilbert_elliott": {"p": loss / 2, "r": 0.5, "step_ms": 10}},
        ]
    return draw.choice(kinds)


def some_seats(draw, is_standard):
    profiles = [{"profile": name} for name in ("flat", "tdl-a30", "tdl-b100", "tdl-c300")]
    profile = draw.choice(profiles + (8 * [{}] if is_standard else []))
    worst = draw.uniform(10, 16)
    return {
        "sinr_db": [worst, worst + 8],
        "fading": {
            "doppler_hz": draw.choice([3, 20]),
            "rician_k": draw.choice([0, 5]),
            **profile,
        },
        "antennas": draw.randint(1, 4),
        "antenna_correlation": draw.choice([0, 0.6]),
        "sinr_of": draw.choice(["phone", "antenna"]),
        "drift_db": draw.choice([0, 0, 2]),
    }


def some_keys(seed, more_bytes=0):
    """Those of a scenario without events, and its events."""
    draw = random.Random(seed)
    start, length = draw.randrange(5, 25), draw.randrange(2, 12)

    def video():
        first = draw.choice([start, start, draw.randrange(SEGMENTS)])
        usual, peak = draw.randrange(800, 2000), draw.choice([1, 2, 3])
        base = [usual * (peak if first <= at < first + length else 1) for at in range(SEGMENTS)]
        base[0] += more_bytes
        return {"sizes": sizes(base, SEGMENTS * [draw.randrange(1000, 3000)])}

    groups = [
        group(
            name, phones, draw.choice([1, 2]), coverage=draw.choice([1, 0.6]), **some_channel(draw)
        )
        for name, phones in (("a", 1500), ("b", 500))
    ]
    keys = {"budget": 300, "promise": draw.choice([0.95, 0.99]), "group": groups}
    keys["move"] = [move(start, length, draw.choice([0.1, 0.8]))]
    if draw.random() < 0.3:
        keys["stream"] = [{"name": name, **video()} for name in "xy"]
        keys["group"] = [each | {"watches": {"x": 0.5, "y": 0.5}} for each in groups]
    else:
        keys["video"] = video()
    events = [
        event(start + draw.choice([0, 0.5, 4]), length, name, **some_channel(draw))
        for name in ("b", draw.choice("ab"))
    ]
    if os.environ.get("FADING"):
        radios = {"sinr_db": 2, "code_rate": 0.35}, {"sinr_db": 7, "code_rate": 0.75}
        if draw.random() < 0.3:
            keys["carrier"] = LTE | {"mcs": [4, 9]}
        else:
            keys["mode"] = [mode | radio for mode, radio in zip(TWO_MODES, radios)]
        keys["coding"] = {"bearers": draw.choice(["fixed", "free"])}
        keys["group"] = [each | some_seats(draw, "carrier" in keys) for each in keys["group"]]
    elif os.environ.get("CARRIERS"):
        keys["carrier"] = draw.choice(SMALL_CARRIERS)
        modes = [f"mcs-{mcs}" for mcs in keys["carrier"].get("mcs", [])]
        modes += [f"{rate}-mbps" for rate in keys["carrier"].get("rates", [])]
        for each in keys["group"]:
            if "trace" in each:
                # Says that the trace stands for every mode.
                each["mode_loss"] = dict.fromkeys(modes, 0)
    elif draw.random() < 0.4:
        keys |= {"mode": TWO_MODES, "coding": {"bearers": draw.choice(["fixed", "free"])}}
        events[0]["mode_loss"] = {"fast": draw.choice([0.1, 0.7])}
    else:
        keys["packet_bytes"] = 100
    return keys, events


def misses(row):
    """The least and the most that a group's true share of misses may be, far beyond chance."""
    low, high = row["confidence_interval"]
    return 1 - high - (high - low) / 2, 1 - low + (high - low) / 2


def check_headrooms(keys):
    file = scenario(**keys)
    budget = f"budget={layercast('plan', file)['min_budget'] + 5}"
    for index, row in enumerate(layercast("plan", file, budget)["groups"]):
        place, loss = row["name"][0], row["headroom"]["loss"]
        if loss and "loss" in keys["group"]["ab".index(place)]:
            run = layercast("simulate", file, budget, "--freeze", f"group.{place}.loss={loss}")
            least, most = misses(run["groups"][index])
            yield "headroom", least / 1.1 <= 1 - keys["promise"] <= 1.3 * most, (least, most)


def check_planned_events(file, nearly_the_same, promise):
    first = layercast("plan", file)
    slots, other = first["min_budget"], layercast("plan", nearly_the_same)["min_budget"]
    yield "one more byte", abs(other - slots) <= 3 + 0.05 * slots, (slots, other)
    if single := first.get("best_single_mode"):
        yield "one mode", slots <= single["min_budget"], (slots, single)
    eased = f"budget={first['min_budget_at_promise']}", f"plan_for={promise}"
    yield "no margin", layercast("plan", file, *eased)["feasible"], eased

    plan, run = (layercast(command, file, f"budget={slots}") for command in ("plan", "simulate"))
    rates = plan["mean_kbps"], run["mean_kbps"]
    yield "bitrate", rates[0] <= 1.02 * rates[1], rates
    for claim, row in zip(plan["groups"], run["groups"]):
        least, most = misses(row)
        yield "worst phone", least <= 1 - claim["worst_success"], (least, claim["worst_success"])
        yield "predicted", least / 1.2 <= 1 - row["predicted"] <= 1.2 * most, (
            least,
            most,
            row["predicted"],
        )


def check_advice(calm, struck):
    budget = f"budget={layercast('plan', calm)['min_budget']}"
    advice = advice_for(struck, budget) or {}
    for offer in filter(None, (advice, advice.get("planned"))):
        run = layercast("simulate", struck, budget, *offer["settings"])
        least = max(misses(row)[0] for row in run["groups"])
        yield "advice", least <= 1 - run["promise"], (least, offer)


def checks_of(seed):
    keys, events = some_keys(seed)
    yield from check_headrooms(keys)
    yield from check_advice(scenario(**keys), scenario(**keys, event=events))
    # The planner bounds only one trace or chain for each group.
    measured = [
        each.get("name") or each["group"]
        for each in keys["group"] + events
        if each.keys() & {"trace", "gilbert_elliott"}
    ]
    if len(set(measured)) == len(measured):
        planned = [each | {"planned": True} for each in events]
        files = (scenario(**some_keys(seed, more)[0], event=planned) for more in (0, 1))
        yield from check_planned_events(*files, keys["promise"])


@case("T700")
def test_every_figure_holds_where_features_meet():
    for seed in range(*map(int, os.environ.get("SEEDS", "0:4").split(":"))):
        for name, is_right, figures in checks_of(seed):
            record(f"seed {seed}, {name}", is_right, figures)
    sum_up()
