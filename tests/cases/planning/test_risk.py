"""About as many runs break as `risk` says."""

import math
import random

from cases.harness.case import CONTROL, KESTREL, conclude, need, write
from cases.harness.claims import at_least, judge, layercast, risk_is_honest, write_trace
from cases.marks import case


@case("B205")
def test_risk_holds_a_rare_shared_fade():
    """Where sizes vary, `risk` must hold a rare shared fade, however many groups there are."""
    others = "".join(
        f'[[group]]\nname = "b{index}"\nphones = 10\ntarget_layer = 1\nloss ='
        f" {0.01 + index * 0.001}\n"
        for index in range(30)
    )
    scenario = write(
        "s.toml",
        f"""
budget = 50
packet_bytes = 16
segments = 90
spread_ms = 0
[video]
layer_packets = [20]
variation = {0 if CONTROL else 0.05}
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0.05
shared_fades = {{ loss = 2e-5, burst_ms = 1000 }}
{others}""",
    )
    # A fade of 2 s takes a whole segment from all phones, and that is over 1% of the run.
    least = 88 * 2e-5 * math.exp(-2)
    risk = layercast("plan", scenario)["groups"][0]["risk"]
    conclude(
        risk >= least, f"the risk is {risk:.2g}, and fades of 2 s alone break {least:.2g} of runs"
    )


@case("N26")
def test_risk_allows_for_a_few_dead_spots():
    """`risk` must allow for the phones that are dealt to one of a few dead spots among many."""
    SPOTS, DEAD, PHONES = 500, 1, 300
    coins = random.Random(1)
    for spot in range(SPOTS):
        loss = 0.97 if spot < DEAD else 0.001
        write_trace(f"spots/{spot}.txt", [coins.random() < loss for _ in range(1500)])
    scenario = write(
        "s.toml",
        f"""
budget = 60
protect = "group"
segment_ms = 20
deadline_ms = 20
segments = 50
packet_bytes = 16
[video]
layer_packets = [10]
[coding]
packets = [60]
[[group]]
name = "a"
phones = {PHONES}
target_layer = 1
trace = {{ file = "spots/*.txt", format = "1-is-lost", interval_ms = 40 }}
""",
    )
    # Four phones at a dead spot miss over 1% by themselves.
    least = at_least(4, PHONES, DEAD / SPOTS)
    risk = layercast("plan", scenario)["risk"]
    conclude(
        least <= risk < 10 * least, f"a risk of {risk:.2g}, where the truth is over {least:.2g}"
    )


@case("N33")
def test_risk_allows_for_bad_seats_in_a_wide_range():
    """`risk` must allow for bad seats in a wide range, where a phone gets all segments or none."""
    SOURCES, PHONES, SEGMENTS, PROMISE, SEATS = 300, 100, 30, 0.7, 300
    BEST, WORST = (0.6, 0.65) if CONTROL else (0, 0.9)
    scenario = write(
        "s.toml",
        f"""
budget = 2000
packet_bytes = 16
segments = {SEGMENTS}
promise = {PROMISE}
protect = "group"
[video]
layer_packets = [{SOURCES}]
[coding]
scheme = "systematic"
[[group]]
name = "a"
phones = {PHONES}
target_layer = 1
loss = [{BEST}, {WORST}]
""",
    )
    budget = layercast("plan", scenario)["min_budget"]
    plan = layercast("plan", scenario, f"budget={budget}")
    need(plan["feasible"], "min_budget is refused")

    # The law of one phone's misses, if any SOURCES packets decode. That errs towards a lower risk.
    one = [0] * (SEGMENTS + 1)
    for seat in range(SEATS):
        loss = BEST + (WORST - BEST) * (seat + 0.5) / SEATS
        fails = min(at_least(budget - SOURCES + 1, budget, loss), 1)
        tails = [at_least(misses, SEGMENTS, fails) for misses in range(SEGMENTS + 1)] + [0]
        one = [chance + (tails[at] - tails[at + 1]) / SEATS for at, chance in enumerate(one)]
    total = [1] + [0] * round(PHONES * SEGMENTS * (1 - PROMISE))
    for _ in range(PHONES):
        total = [
            sum(chance * total[at - misses] for misses, chance in enumerate(one[: at + 1]))
            for at in range(len(total))
        ]
    risk = 1 - sum(total)
    conclude(
        risk < max(3 * plan["risk"], 1e-4),
        f"at {budget} slots the risk is given as {plan['risk']:.2g}, and is {risk:.2g}",
    )


@case("N35")
def test_spare_slots_do_not_raise_the_risk():
    """Spare slots must go to the risk first. Under shared fades, they must not raise it."""
    scenario = write(
        "s.toml",
        f"""
budget = 160
packet_bytes = 16
segments = 100
segment_ms = 500
deadline_ms = 2000
{"spread_ms = 1500" if CONTROL else ""}
shared_fades = {{ loss = 0.005, burst_ms = 100 }}
[video]
layer_packets = [2, 1, 15, 2]
[[group]]
name = "a"
phones = 600
target_layer = 4
loss = 0.45
""",
    )
    plan = layercast("plan", scenario)
    least = layercast("plan", scenario, f"budget={plan['min_budget']}")
    widest = layercast("plan", scenario, "spread_ms=1500")
    need(widest["risk"] < 1e-4, "the budget does not allow a risk of 1e-4")
    conclude(
        plan["risk"] < 3e-4,
        (
            f"the risk is {least['risk']:.2g} at {least['budget']} slots. At 160 it is"
            f" {plan['risk']:.2g} with the planner's spread of {plan['spread_ms']} ms, and"
            f" {widest['risk']:.2g} with 1500"
        ),
    )


SEGMENTS, FADED, FADE_S = 60, 0.0005, 4


def risks_of_fades_beside_peaks():
    """Each with its budget, from the smallest up."""
    write("sizes.csv", ["layer1", *[640 if CONTROL else 160] * 29, 640])
    scenario = write(
        "s.toml",
        f"""
budget = 100
packet_bytes = 16
segments = {SEGMENTS}
shed_peaks = true
spread_ms = 0
shared_fades = {{ loss = {FADED}, burst_ms = {1000 * FADE_S} }}
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 1000
target_layer = 1
loss = 0.3
""",
    )
    least = layercast("plan", scenario)["min_budget"]
    return [
        (layercast("plan", scenario, f"budget={budget}")["risk"], budget)
        for budget in range(least, least + 6)
    ]


@case("N36")
def test_risk_allows_for_shared_fades_beside_peaks():
    """`risk` must allow for shared fades in every segment, also where peaks cause most misses."""
    # One whole segment in 60 breaks the promise. So does any fade that covers one, whatever the
    # plan.
    covers = math.exp(-1 / FADE_S) * FADE_S * (1 - math.exp(-1 / FADE_S))
    floor = 1 - math.exp(-FADED / FADE_S * (SEGMENTS - 1) * covers)
    risk, budget = min(risks_of_fades_beside_peaks())
    conclude(
        risk > floor / 2,
        f"at {budget} slots the risk is given as {risk:.2g}, and is over {floor:.2g}",
    )


@case("V117")
def test_risk_is_no_higher_than_the_chance_of_any_fade():
    """Without a fade, so many outcomes cannot fail twice as often as they were planned to."""
    ceiling = FADED + FADED / FADE_S * SEGMENTS
    risk, budget = max(risks_of_fades_beside_peaks())
    conclude(
        risk < 1.2 * ceiling,
        f"at {budget} slots the risk is given as {risk:.2g}, and is under {ceiling:.2g}",
    )


@case("N6")
def test_risk_holds_where_phones_lose_the_same_packets():
    """About as many runs must break as `risk` says, also where phones lose the same packets."""
    shared = write(
        "shared.toml",
        """
budget = 50
packet_bytes = 16
segments = 60
shared_fades = { loss = 0.02, burst_ms = 20 }
[video]
layer_packets = [40]
[coding]
field = 2
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0
""",
    )
    alternating = write(
        "alternating.toml",
        """
budget = 80
packet_bytes = 16
[video]
layer_packets = [40]
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0.5
burst_packets = 1
""",
    )
    judge(lambda: risk_is_honest(shared, 120), lambda: risk_is_honest(alternating, 40))


@case("S410")
def test_spare_slots_lower_the_risk_of_a_tiny_group():
    """Where sizes vary too, and a single miss or two would break the promise."""
    tiny = ["--phones=80", "segments=30", "budget=2000", f"video.variation={0 if CONTROL else 0.3}"]
    plan = layercast("plan", KESTREL, *tiny)
    fixed = layercast("plan", KESTREL, *tiny, "coding.packets=[480,450,400,670]")
    need(fixed["risk"] < 0.005, "the budget does not allow a low risk")
    conclude(
        plan["risk"] < 2 * fixed["risk"],
        f"the plan's risk is {plan['risk']:.2g}, and that of a fixed split {fixed['risk']:.2g}",
    )
