"""What `plan` certifies on a standard carrier holds in a reference that shares no code with it."""

import os
import random

import numpy as np

from cases.harness.case import conclude, need
from cases.harness.claims import at_least, layercast
from cases.harness.tables import record, sum_up
from cases.marks import case
from cases.planning.radio_reference import PROFILES, on_5g, on_nr, packets_heard
from cases.planning.scenarios import group, scenario

# With the blocks of TS 36.213 and TS 38.214.
NARROW = on_5g(3, 15, 9, 2344)
NR_20_MHZ = on_nr(20, 51, 28, 30728)
WIDE = on_nr(100, 273, 28, 163976)
CARRIERS = [
    NARROW,
    on_5g(5, 25, 14, 6456),
    on_5g(10, 50, 4, 3624),
    on_5g(20, 100, 20, 39232),
    NR_20_MHZ,
    on_nr(40, 106, 14, 24576),
    on_nr(100, 273, 9, 38936),
    WIDE,
]


def judged(carrier, seat, span, sources, blocks, segment_ms=200, plan_for=0.995):
    """Whether the smallest budget holds, and the figures. Nothing if the carrier is too small."""
    file = scenario(
        carrier=carrier.keys | {"packet_slots": span},
        segment_ms=segment_ms,
        spread_ms=0,
        plan_for=plan_for,
        video={"layer_packets": [sources]},
        coding={"scheme": "systematic"},
        group=[group("a", 100_000, **seat)],
    )
    first = layercast("plan", file)
    if not first["feasible"]:
        return None
    plan = layercast("plan", file, f"budget={first['min_budget']}")
    packets = plan["budget"] // span
    starts = np.flatnonzero(plan["schedule"][::span]) * segment_ms / packets
    ms = starts[:, None] + carrier.slot_ms * np.arange(span)
    heard = packets_heard(carrier, seat, ms, blocks)
    failed = int((heard < sources).sum())
    bound = 1 - plan["groups"][0]["worst_success"]
    # So many source packets would have kept plan_for.
    room = np.sort(heard)[int((1 - plan_for) * blocks)]
    return (
        at_least(failed, blocks, 1 - plan_for) > 1e-3,
        f"{packets} packets for {sources} have room for {room}: {failed / blocks:.2g} fail, "
        f"for a bound of {bound:.2g}",
    )


def holds(*given, **more):
    found = judged(*given, **more)
    need(found, "the carrier is too small")
    conclude(*found)


@case("Q515")
def test_on_a_wide_band_of_which_most_slots_are_lost():
    seat = {"sinr_db": 26.5, "fading": {"doppler_hz": 200, "profile": "tdl-c300"}}
    holds(WIDE, seat, 1, 20, 1000)


@case("Q501")
def test_with_packets_that_meet_several_notches():
    seat = {"sinr_db": 21, "fading": {"doppler_hz": 35, "profile": "tdl-c300"}}
    holds(NARROW, seat, 4, 130, 4000, segment_ms=1000)


@case("Q507")
def test_with_packets_that_meet_several_spells_of_drift():
    seat = {"sinr_db": 10, "fading": False, "drift_db": 5, "drift_s": 0.1}
    holds(on_5g(3, 15, 4, 1064, share=0.1), seat, 6, 16, 20_000, segment_ms=2000)


@case("Q504")
def test_in_the_rarest_fades():
    """The fading stands still, so one slot tells what the whole block meets."""
    seat = {"sinr_db": 39, "fading": {"doppler_hz": 0.001, "rician_k": 5, "profile": "tdl-b100"}}
    file = scenario(
        carrier=NR_20_MHZ.keys | {"packet_slots": 1},
        budget=1,
        segment_ms=100,
        plan_for=0.9999,
        video={"layer_packets": [1]},
        coding={"scheme": "systematic", "packets": [1]},
        group=[group("a", 100_000, **seat)],
    )
    blocks = 1_000_000
    bound = 1 - layercast("plan", file)["groups"][0]["worst_success"]
    failed = int((packets_heard(NR_20_MHZ, seat, np.zeros((1, 1)), blocks) == 0).sum())
    conclude(
        at_least(failed, blocks, bound) > 1e-3 and bound < 3 * failed / blocks,
        f"{failed / blocks:.2g} fail, for a bound of {bound:.2g}",
    )


def generated(seed):
    draw = random.Random(seed)
    carrier = draw.choice(CARRIERS)
    k, antennas = draw.choice([0, 0, 3, 10]), draw.choice([1, 1, 2, 4])
    fading = {
        "doppler_hz": round(2 * 100 ** draw.random(), 1),
        "rician_k": k,
        "profile": draw.choice(list(PROFILES)[1:]),
    }
    seat = {"fading": fading, "antennas": antennas}
    if draw.random() < 0.25:
        seat |= {"drift_db": draw.choice([1, 2]), "drift_s": 0.1}
    margin_db = draw.uniform(5, 13) / ((1 + k / 3) * antennas) ** 0.5 + seat.get("drift_db", 0)
    seat["sinr_db"] = round(carrier.threshold_db + margin_db, 1)
    span = draw.choice([1] + [each for each in (2, 4, 8) if each * carrier.block_bits < 130_000])
    return carrier, seat, span, max(draw.choice([16, 48]) // span, 4)


@case("Q515b")
def test_on_generated_links():
    """SEEDS="100 200" tries those, and BLOCKS says how closely."""
    begin, end = map(int, os.environ.get("SEEDS", "0 4").split())
    fitted = 0
    for seed in range(begin, end):
        carrier, seat, span, sources = generated(seed)
        if found := judged(carrier, seat, span, sources, int(os.environ.get("BLOCKS", "8000"))):
            fitted += 1
            record(f"{seed} {carrier.keys} {seat} span {span}", *found)
    need(fitted, "no carrier is large enough")
    sum_up()
