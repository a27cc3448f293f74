"""Risks, headrooms and bearers hold over all the sizes of a run."""

import random

from cases.harness.case import conclude, write
from cases.harness.claims import at_least, layercast
from cases.marks import case
from cases.planning.scenarios import LTE, at_min_budget, group, move, scenario, sizes

SOURCES = 40


def one_byte_apart(**keys):
    return scenario(
        segments=30,
        promise=0.999999,
        packet_bytes=100,
        video={"sizes": sizes([100 * SOURCES, 100 * SOURCES - 1])},
        coding={"scheme": "systematic"},
        group=[group("a", 30000, loss=0.1)],
        **keys,
    )


def too_few(packets, sources, loss):
    """The chance to hear fewer than any code needs."""
    return at_least(packets - sources + 1, packets, loss)


@case("T703")
def test_risk_sees_rare_failures():
    file = one_byte_apart(budget=200)
    plan = layercast("plan", file, at_min_budget(file))
    truth = 1 - (1 - too_few(plan["budget"], SOURCES, 0.1)) ** (30000 * 30)
    conclude(plan["risk"] > truth / 2, f"a risk of {plan['risk']:.2g}, for at least {truth:.2g}")


@case("T704")
def test_a_headroom_keeps_a_strict_promise():
    loss = layercast("plan", one_byte_apart(budget=70))["groups"][0]["headroom"]["loss"]
    failure = too_few(70, SOURCES, loss)
    conclude(0.5e-6 < failure < 1.1e-6, f"{failure:.2g} fail at the headroom, for 1e-6")


@case("T709")
def test_a_headroom_counts_visitors_who_come_for_the_peaks():
    file = scenario(
        budget=90,
        packet_bytes=100,
        video={"sizes": sizes(50 * [2000] + 10 * [6000] + 40 * [2000])},
        group=[group("a", 12000, loss=0.05), group("b", 1000, loss=0.15)],
        move=[move(50, 10)],
    )
    loss = layercast("plan", file)["groups"][1]["headroom"]["loss"]
    failure = too_few(90, 60, loss) * 106 / (106 + 90)
    conclude(0.007 < failure < 0.011, f"{failure:.2%} fail at the headroom, for 1%")


@case("T715")
def test_a_headroom_sees_the_peaks_of_the_groups_own_layer():
    def failure_at_headroom(seed):
        draw = random.Random(seed)
        rows = [
            (
                (4000 if draw.random() < 0.03 else 2000) + draw.randint(-200, 0),
                draw.randint(5000, 30000),
            )
            for _ in range(600)
        ]
        file = scenario(
            budget=470,
            packet_bytes=100,
            video={"sizes": sizes(*zip(*rows))},
            coding={"packets": [70, 400]},
            group=[group("a", 300, loss=0.2), group("b", 50, 2, loss=0.05)],
        )
        loss = layercast("plan", file)["groups"][0]["headroom"]["loss"]
        return sum(too_few(70, -(-base // 100), loss) for base, _ in rows) / len(rows)

    worst = max(map(failure_at_headroom, range(5)))
    conclude(worst < 0.0115, f"up to {worst:.2%} fail at the headroom, for 1%")


@case("T805")
def test_the_sinr_headroom_sees_rare_weak_seats():
    """Nine seats in a thousand lie behind a pillar. One byte must not hide them."""
    write("walk.csv", 9 * [12] + [f"{20 + 8 * seat / 991:.2f}" for seat in range(991)])

    def headroom(other_bytes):
        fading = {"doppler_hz": 5, "rician_k": 10}
        file = scenario(
            carrier=LTE | {"mcs": [9]},
            budget=80,
            promise=0.995,
            video={"sizes": sizes([37500, other_bytes])},
            group=[group("a", 60000, sinr_db={"file": "walk.csv"}, fading=fading)],
        )
        return layercast("plan", file)["groups"][0]["headroom"]["sinr_db"]

    steady, varying = headroom(37500), headroom(37499)
    conclude(abs(varying - steady) < 0.35, f"{varying} dB, and {steady} with constant sizes")


@case("T807")
def test_a_stream_that_is_idle_in_the_neediest_segment_gets_a_good_bearer():
    fading = {"doppler_hz": 5}
    file = scenario(
        carrier=LTE,
        stream=[
            {"name": "main", "sizes": sizes([250000, 100000])},
            {"name": "replay", "sizes": sizes([200, 160000])},
        ],
        group=[
            group("a", 3000, sinr_db=[18, 30], fading=fading, watches="main"),
            group("b", 1000, sinr_db=[28, 30], fading=fading, watches="replay"),
        ],
    )
    plan = layercast("plan", file)
    # A shorter span may cost up to 2% more by design, and the bearers are what is compared.
    span = f"carrier.packet_slots={plan['packet_slots']}"
    free = plan["min_budget"]
    one = layercast("plan", file, "coding.mode=mcs-14", span)["min_budget"]
    conclude(free <= one, f"{free} slots, and {one} in one mode")


@case("T713")
def test_a_video_that_fits_stays_whole_though_small_segments_are_dear():
    file = scenario(
        budget=1000,
        video={"sizes": sizes(29 * [3000] + [60000])},
        group=[group("a", 30000, loss=0.3, burst_packets=10)],
    )
    capped = "video.capped=true", "video.keep_bytes=0.5"
    trimmed = layercast("plan", file, at_min_budget(file), *capped)["trimmed"]
    conclude(trimmed["segments"] == 0, f"trimmed is {trimmed}")
