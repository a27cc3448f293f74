"""A plan's figures hold where planned events meet ranges, moves, traces and modes."""

import random

from cases.harness.case import conclude
from cases.harness.claims import judge, layercast, write_trace
from cases.marks import case
from cases.planning.scenarios import TWO_MODES, at_min_budget, event, group, move, scenario, sizes


@case("T701")
def test_ranges_of_loss_add_up_at_each_placement():
    """The worst judged phone loses 35% to each of two events, with or without a range."""

    def slots(loss):
        file = scenario(
            budget=400,
            video={"layer_packets": [50]},
            group=[group("a", 2000, loss=0.02, coverage=0.5)],
            event=2 * [event(5, 10, "a", loss=loss, planned=True)],
        )
        return layercast("plan", file)["min_budget"]

    ranged, plain = slots([0, 0.7]), slots(0.35)
    conclude(ranged == plain, f"{ranged} slots with ranges, and {plain} without")


@case("T712")
def test_risk_sees_a_late_move_within_a_planned_event():
    """Two more segments make the run twice as long as the event, and change little else."""
    file = scenario(
        budget=500,
        segments=100,
        promise=0.9,
        video={"layer_packets": [38]},
        group=[group("a", 2000, loss=0.05), group("b", 10, loss=0.05)],
        move=[move(70, 8, 0.9)],
        event=[event(50, 50, "b", shared_fades={"loss": 0.1, "burst_ms": 100}, planned=True)],
    )
    budget = at_min_budget(file, 4)
    risks = [layercast("plan", file, budget, f"segments={count}")["risk"] for count in (100, 102)]
    conclude(min(risks) > max(risks) / 2, f"the risks are {risks}")


def trace_with_an_outage():
    draw = random.Random(1)
    write_trace("walk.txt", [draw.random() < 0.05 or 4000 <= at < 4030 for at in range(8000)])
    return {"file": "walk.txt", "format": "1-is-lost", "interval_ms": 50}


@case("T716")
def test_the_worst_start_in_the_traces_of_events_keeps_its_bound():
    """Four events replay a trace with one outage, and a phone may meet it in each."""
    trace = trace_with_an_outage()
    file = scenario(
        budget=200,
        segments=400,
        packet_bytes=16,
        video={"layer_packets": [20]},
        group=[group("a", 1000, loss=0)],
        event=[event(at, 98, "a", trace=trace, planned=True) for at in range(0, 400, 100)],
    )
    budget = at_min_budget(file)
    bound = layercast("plan", file, budget)["groups"][0]["worst_success"]
    worst = layercast("simulate", file, budget)["groups"][0]["worst_phone"]
    share = worst["reached"] / worst["present"] if worst else 1
    # The bound is on the mean, and the code may fail once by chance.
    conclude(
        share >= max(bound - 1 / 400, 0.99),
        f"the worst phone gets {share:.2%}, for a bound of {bound:.2%}",
    )


def two_events_in_two_modes(bearers):
    """The plan, and the smallest budget in the slow mode alone."""
    file = scenario(
        budget=300,
        mode=TWO_MODES,
        coding={"bearers": bearers},
        video={"layer_kbps": [10, 30]},
        group=[group("a", 1000, 2, loss=0.1)],
        event=[
            event(2, 4, "a", loss=0.4, planned=True),
            event(12, 4, "a", mode_loss={"fast": 0.9}, planned=True),
        ],
    )
    return layercast("plan", file), layercast("plan", file, "coding.mode=slow")["min_budget"]


@case("T702")
def test_fixed_bearers_suit_every_planned_event():
    plan, slow = two_events_in_two_modes("fixed")
    conclude(plan["min_budget"] <= slow, f"{plan['min_budget']} slots, and {slow} in one mode")


@case("T707")
def test_the_best_single_mode_is_best_under_the_events_too():
    plan, slow = two_events_in_two_modes("free")
    named = plan["best_single_mode"]
    conclude(named["min_budget"] == slow, f"{named} is named, and the slow mode needs {slow}")


@case("T706")
def test_an_events_bitrate_counts_the_phones_where_they_then_are():
    def kbps(away, **keys):
        file = scenario(
            budget=700,
            segments=100,
            packet_bytes=100,
            spread_ms=0,
            video={"layer_kbps": [30, 400]},
            coding={"packets": [110, 590]},
            group=[group("a", 900 - away, 2, loss=0.05), group("b", 100 + away, loss=0.4)],
            event=[event(50, 50, "b", loss=0.1, planned=True)],
            **keys,
        )
        return layercast("plan", file)["planned_events"][0]["mean_kbps"]

    moved, seated = kbps(0, move=[move(50, 50)]), kbps(720)
    conclude(abs(moved / seated - 1) < 0.02, f"{moved:.0f} kbit/s for visitors, {seated:.0f} else")


@case("T717")
def test_the_budget_without_the_margin_is_accepted_with_a_planned_event():
    file = scenario(
        budget=200,
        segments=20,
        spread_ms=500,
        air={"period_ms": 20, "on_ms": 15},
        video={"sizes": sizes([16499, 12078, 22969], [15895, 32202, 19912])},
        group=[
            group("a", 1000, loss=[0.105, 0.209], burst_ms=200, coverage=0.5),
            group("b", 1500, loss=[0.089, 0.287]),
        ],
        event=[event(1.7, 13, "b", loss=[0.019, 0.08], burst_ms=5, planned=True)],
    )
    on_a_trace = scenario(
        budget=200,
        segments=400,
        video={"layer_packets": [20]},
        group=[group("a", 1000, loss=0)],
        event=[event(50, 20, "a", trace=trace_with_an_outage(), planned=True)],
    )

    def is_refused(each):
        named = layercast("plan", each)["min_budget_at_promise"]
        applied = layercast("plan", each, "plan_for=0.99", f"budget={named}")
        return not applied["feasible"], f"{named} slots are named, {applied['min_budget']} needed"

    judge(lambda: is_refused(file), lambda: is_refused(on_a_trace))


@case("V116")
def test_peaks_at_the_edge_of_an_event_lend_no_failures_to_other_segments():
    """The two peaks would fail within the event, but it meets under a third of their slots."""
    file = scenario(
        budget=100,
        packet_bytes=100,
        promise=0.9,
        deadline_ms=5000,
        spread_ms=4900,
        video={"sizes": sizes(2 * [4000] + 8 * [1000])},
        group=[group("a", 4000, loss=0.05)],
        event=[event(5, 20, "a", loss=0.5, planned=True)],
    )
    row = layercast("simulate", file, at_min_budget(file))["groups"][0]
    conclude(
        abs(row["predicted"] - row["share"]) < 0.001,
        f"predicted {row['predicted']:.2%}, measured {row['share']:.2%}",
    )


@case("V230")
def test_each_seat_is_predicted_at_its_own_place_in_an_events_range_of_fades():
    file = scenario(
        budget=100,
        packet_bytes=100,
        promise=0.9,
        video={"layer_packets": [20]},
        group=[group("a", 4000, loss=0.1, burst_ms=20)],
        event=[event(0, 100, "a", loss=[0, 0.4], burst_ms=20, planned=True)],
    )
    row = layercast("simulate", file, at_min_budget(file))["groups"][0]
    conclude(
        abs(row["predicted"] - row["share"]) < 0.002,
        f"predicted {row['predicted']:.2%}, measured {row['share']:.2%}",
    )


@case("V114")
def test_an_accepted_plan_bounds_the_worst_start_in_a_groups_own_trace():
    trace = trace_with_an_outage()

    def falls_short(segments, **fades):
        step = segments // 4
        file = scenario(
            budget=200,
            segments=segments,
            packet_bytes=16,
            video={"layer_packets": [20]},
            group=[group("a", 1000, trace=trace)],
            event=[
                event(at, step - 2, "a", loss=0.01, planned=True, **fades)
                for at in range(0, segments, step)
            ],
        )
        plan = layercast("plan", file, at_min_budget(file))
        bound = plan["groups"][0]["worst_success"]
        # The outage costs one segment in a pass, or more.
        is_right = plan["feasible"] and 0.99 <= bound <= 0.998
        return not is_right, f"feasible is {plan['feasible']}, at {bound:.2%}"

    judge(lambda: falls_short(400), lambda: falls_short(40), lambda: falls_short(400, burst_ms=20))
