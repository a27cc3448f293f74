"""A trace under shared fades needs no more slots than a harder case does."""

import random

from cases.harness.case import conclude
from cases.harness.claims import layercast, write_trace
from cases.marks import case
from cases.planning.scenarios import group, scenario, sizes


def trace_of(lost):
    write_trace("walk.txt", lost)
    return {"trace": {"file": "walk.txt", "format": "1-is-lost", "interval_ms": 20}}


def min_budget(base, channel, **keys):
    file = scenario(
        budget=200,
        packet_bytes=16,
        spread_ms=0,
        shared_fades={"loss": 0.2, "burst_ms": 20},
        video={"sizes": sizes(base)},
        group=[group("a", 1000, **channel)],
        **keys,
    )
    return layercast("plan", file)["min_budget"]


@case("V235")
def test_many_sizes_need_no_more_than_their_peak():
    draw = random.Random(1)
    trace = trace_of([draw.random() < 0.1 for _ in range(10000)])
    base = [int(400 * draw.lognormvariate(0, 0.3)) for _ in range(300)]
    many, peak = min_budget(base, trace), min_budget(300 * [max(base)], trace)
    conclude(many <= 1.03 * peak, f"{many} slots, and {peak} if every segment is the peak")


@case("V233")
def test_a_strict_promise_needs_no_more_on_even_losses_than_on_random_ones():
    draw = random.Random(1)
    lost = [at == one for one in draw.choices(range(5), k=2000) for at in range(5)]
    steps = {"gilbert_elliott": {"p": 0.2, "r": 0.8, "step_ms": 20}}
    even, uneven = (
        min_budget(300 * [400], channel, plan_for=0.999999) for channel in (trace_of(lost), steps)
    )
    conclude(even <= uneven, f"{even} slots, and {uneven} where the losses fall at random")
