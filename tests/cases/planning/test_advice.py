"""The advice mends a broken run, and gives the bitrate that it names."""

import random

from cases.harness.case import conclude, need
from cases.harness.claims import layercast, write_trace
from cases.marks import case
from cases.planning.scenarios import (
    LTE,
    advice_for,
    at_min_budget,
    event,
    group,
    move,
    scenario,
    sizes,
)


def follow_advice(file, *changes):
    advice = advice_for(file, *changes)
    need(advice, "the run is not broken")
    for offer in filter(None, (advice, advice.get("planned"))):
        run = layercast("simulate", file, *changes, *offer["settings"])
        if run["verdict"] != "kept" or offer["mean_kbps"] > 1.05 * run["mean_kbps"]:
            conclude(False, f"{offer} is {run['verdict']}, with {run['mean_kbps']:.0f} kbit/s")
    conclude(True, str(advice))


@case("T705")
def test_an_event_is_not_brief_if_visitors_fill_its_group():
    file = scenario(
        budget=30,
        segments=1000,
        packet_bytes=16,
        video={"layer_packets": [20]},
        group=[group("a", 300, loss=0.1), group("b", 6, loss=0.1)],
        event=[event(510, 4, "b", loss=0.5)],
        move=[move(500, 30)],
    )
    follow_advice(file)


@case("T710")
def test_a_brief_event_is_planned_for_if_the_margin_is_spent():
    file = scenario(
        budget=500,
        segments=1000,
        protect="group",
        packet_bytes=16,
        video={"layer_packets": [38, 88, 125, 250, 500]},
        group=[group("a", 600, loss=[0.01, 0.3]), group("b", 200, loss=0.5, burst_ms=100)],
        event=[event(500, 4, "b", loss=0.6)],
    )
    follow_advice(file)


@case("T811")
def test_events_are_planned_where_fixed_packets_do_not_fit():
    file = scenario(
        carrier=LTE | {"mcs": [9], "subframes": 1},
        video={
            "sizes": sizes(
                [60000 if segment == 2 else 15000 for segment in range(30)], 30 * [50000]
            )
        },
        group=[group("a", 500, loss=0.05)],
        event=[event(10, 10, "a", loss=0.5)],
    )
    follow_advice(file)


@case("T901")
def test_the_advised_bitrate_is_that_of_the_runs_own_sizes():
    file = scenario(
        budget=200,
        packet_bytes=100,
        video={"sizes": sizes([6000 if segment == 3 else 1500 for segment in range(8)])},
        group=[group("a", 400, loss=0.05)],
        event=[event(2, 4, "a", loss=0.3)],
    )
    follow_advice(file, at_min_budget(file))


@case("V119")
def test_the_advice_mends_an_events_trace_on_top_of_a_groups_own():
    """Stray losses make the event's mean outage short, though every tenth second has a long one."""
    draw = random.Random(1)
    write_trace("own.txt", [draw.random() < 0.02 for _ in range(40000)])
    write_trace("more.txt", [draw.random() < 0.1 or 500 <= at % 1000 < 660 for at in range(40000)])
    own, more = (
        {"file": name, "format": "1-is-lost", "interval_ms": 10} for name in ("own.txt", "more.txt")
    )
    file = scenario(
        budget=30,
        segments=100,
        packet_bytes=16,
        video={"layer_packets": [20]},
        group=[group("a", 500, trace=own)],
        event=[event(10, 80, "a", trace=more)],
    )
    follow_advice(file)


@case("KA12")
def test_planned_events_are_offered_at_a_low_risk_where_fixed_packets_cost_more():
    """Fixed packets must carry the peak through the event, though it comes long before."""
    file = scenario(
        budget=80,
        packet_bytes=100,
        video={"sizes": sizes([6000 if segment == 3 else 3000 for segment in range(30)])},
        group=[group("a", 600, loss=0.05), group("b", 6, loss=0.05)],
        event=[event(15, 10, "*", loss=0.6)],
    )
    advice = advice_for(file)
    need(advice, "the run is not broken")
    planned = advice["planned"]
    conclude(planned["risk"] is None and planned["budget"] < advice["budget"], str(advice))
