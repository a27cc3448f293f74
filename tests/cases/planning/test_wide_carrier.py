"""Plans for seats' SINR on a wide carrier."""

import numpy as np

from cases.harness.case import EXAMPLES, conclude, need
from cases.harness.claims import at_least, layercast
from cases.marks import case
from cases.planning.scenarios import LTE, group, scenario

# TDL-B100 of 3GPP TS 38.101-4.
DELAYS_NS = [0, 10, 20, 30, 35, 45, 55, 120, 170, 245, 330, 480]
POWERS_DB = [0, -2.2, -0.6, -0.6, -0.3, -1.2, -5.9, -2.2, -0.8, -6.3, -7.5, -7.1]
WORST_SEAT_DB = 9.6
# The SINR for 10% BLER, and the code rate.
MODES = {"mcs-4": (2.54, 0.355), "mcs-9": (7.43, 0.784)}


def share_heard(mode: str) -> float:
    """By exponential effective SINR mapping over 9 MHz, on one antenna."""
    threshold_db, code_rate = MODES[mode]
    powers = 10 ** (np.array(POWERS_DB) / 10)
    turns = np.outer(DELAYS_NS, np.linspace(0, 9, 25)) / 1000
    response = np.sqrt(powers / powers.sum() / 2)[:, None] * np.exp(-2j * np.pi * turns)
    taps = np.random.default_rng(1).standard_normal((20_000, 2 * len(powers))).view(complex)
    sinr = abs(taps @ response) ** 2 * 10 ** ((WORST_SEAT_DB - threshold_db) / 10)
    beta = 1 / (-1.26 * np.log(1 - code_rate))
    effective = -beta * np.log(np.exp(-sinr / beta).mean(1))
    return float(np.mean(effective > 10 ** (-0.26 / 10)))


@case("Y17")
def test_a_plan_that_names_no_profile_holds_under_tdl_b100() -> None:
    """It must hold at least if the slots fade apart, which is kinder than any memory."""
    changes = "group.stands.fading.doppler_hz=10", "carrier.packet_slots=1"
    stadium = EXAMPLES / "lte-stadium.toml", *changes
    budget = layercast("plan", *stadium)["min_budget"]
    base = layercast("plan", *stadium, f"budget={budget}")["layers"][0]
    failure = 1 - at_least(base["source_packets"], base["packets"], share_heard(base["mode"]))
    conclude(failure <= 0.006, f"{failure:.1%} fail in {budget} slots of {base['mode']}, for 0.5%")


@case("Z600")
def test_a_further_layer_is_sent_where_it_just_fits() -> None:
    seats = {"sinr_db": [6.5, 35], "fading": {"doppler_hz": 2, "profile": "flat"}}
    file = scenario(
        carrier=LTE | {"mcs": [4, 14], "packet_slots": 1},
        overhead_bytes=124,
        video={"layer_kbps": [100, 300]},
        coding={"mode": ["mcs-4", "mcs-14"]},
        group=[group("stands", 2000, **seats)],
    )
    first = layercast("plan", file)
    base, top = first["min_budget"] + 1, first["layers"][1]["source_packets"]
    budget = f"budget={base + top}"
    own = layercast("plan", file, budget, f"coding.packets=[{base},{top}]")
    need(own["feasible"], "the second layer does not fit")
    sent = layercast("plan", file, budget)["layers"][1]["packets"]
    conclude(sent > 0, f"{top} slots are spare, and layer 2 gets {sent}")


@case("Z1300")
def test_doppler_makes_narrow_subcarriers_interfere() -> None:
    """Clarke's spectrum through the subcarriers' own filter gives the SINR that is left."""
    doppler_hz, seat_db = 250, 18
    shifts = doppler_hz * np.cos(np.linspace(0, np.pi, 1000)) / 1250
    kept = np.mean(np.sinc(shifts) ** 2)
    left_db = 10 * np.log10(kept / (10 ** (-seat_db / 10) + 1 - kept))

    def file(sinr_db: float, **spacing: float) -> object:
        fading = {"doppler_hz": doppler_hz, "profile": "flat", **spacing}
        return scenario(
            carrier={"standard": "5g-broadcast", "mhz": 8, "mcs": [14], "packet_slots": 1},
            video={"layer_kbps": [500]},
            group=[group("cars", 1000, sinr_db=sinr_db, fading=fading)],
        )

    cars, as_left = file(seat_db), file(float(left_db), spacing_khz=1000)
    slots, truly = (layercast("plan", each)["min_budget"] for each in (cars, as_left))
    share = layercast("simulate", cars, f"budget={truly * 9 // 10}", "--best-effort")["groups"][0]
    conclude(
        truly * 0.98 <= slots <= truly * 1.06 and share["share"] < 0.99,
        f"{slots} slots for {truly}, and {share['share']:.1%} in a tenth fewer",
    )
