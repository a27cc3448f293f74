"""A plan for seats' SINR holds on a link that truly fades."""

import numpy as np

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.commands import as_json, simulate
from cases.marks import case

PACKETS, SOURCES, RICIAN_K, MARGIN_DB = 20, 9, 4, 3
EVEN = [2 * packet / PACKETS for packet in range(PACKETS)]


def true_failure(doppler_hz, seconds=EVEN, sources=SOURCES, margin_db=MARGIN_DB, k=RICIAN_K):
    """For packets at these times, under a line of sight and exact Gaussian paths."""
    blocks, waves = 200_000, 256
    lags = np.subtract.outer(seconds, seconds)
    shifts = doppler_hz * np.cos(np.pi * (np.arange(waves) + 0.5) / waves)
    powers, shapes = np.linalg.eigh(np.cos(2 * np.pi * np.multiply.outer(lags, shifts)).mean(2))
    kept = powers > 1e-9
    mix = (shapes[:, kept] * np.sqrt(powers[kept] / 2)).T
    real, imaginary = np.random.default_rng(1).standard_normal((2, blocks, len(mix))) @ mix
    heard = (real + np.sqrt(k)) ** 2 + imaginary**2 > (k + 1) * 10 ** (-margin_db / 10)
    return np.mean(heard.sum(1) < sources)


def link(doppler_hz, margin_db=MARGIN_DB, k=RICIAN_K):
    return f"""
mode = [{{ name = "only", packet_bytes = 1000, sinr_db = 0.26 }}]
[[group]]
name = "a"
phones = 1000
target_layer = 1
sinr_db = {margin_db}
fading = {{ doppler_hz = {doppler_hz}, rician_k = {k} }}
"""


def even_packets(channel, packets=PACKETS, sources=SOURCES):
    scenario = f"""
budget = {packets}
segment_ms = 2000
spread_ms = 0
video.layer_kbps = [{sources * 4}]
coding.packets = [{packets}]
{channel}
"""
    return write("s.toml", scenario)


def plan_for_even_packets(*given):
    return as_json("plan", even_packets(*given))


@case("S142")
def test_the_bound_holds_for_packets_in_step_with_the_doppler_period():
    """Ten packets a second, at 10 Hz with a line of sight, fail no oftener than planned."""
    doppler_hz = 7 if CONTROL else 10
    planned = 1 - plan_for_even_packets(link(doppler_hz))["groups"][0]["worst_success"]
    true = true_failure(doppler_hz)
    conclude(true <= planned + 0.002, f"{planned:.2%} should fail, and {true:.2%} do")


@case("S430")
def test_the_smallest_budget_and_its_headroom_hold_in_windows_that_are_in_step():
    """A dense layer in ten windows a second, at 10 Hz with a line of sight, gets enough slots."""
    doppler_hz, sources = 7 if CONTROL else 10, 25
    scenario = write(
        "s.toml",
        f"""
budget = 200
segment_ms = 2000
spread_ms = 0
air = {{ period_ms = 100, on_ms = 10 }}
video.layer_kbps = [{sources * 4}]
{link(doppler_hz)}
""",
    )
    budget = as_json("plan", scenario)["min_budget"]
    plan = as_json("plan", scenario, f"--set=budget={budget}")
    places = [divmod(20 * slot, budget) for slot, layer in enumerate(plan["schedule"]) if layer]
    seconds = [window / 10 + along / budget / 100 for window, along in places]
    lowest_db = MARGIN_DB - plan["groups"][0]["headroom"]["sinr_db"]
    true, at_lowest = (
        true_failure(doppler_hz, seconds, sources, db) for db in (MARGIN_DB, lowest_db)
    )
    conclude(
        true <= 0.005 and at_lowest <= 0.01,
        f"in {budget} slots {true:.2%} fail, and {at_lowest:.2%} with the headroom spent",
    )


@case("V110")
def test_the_risk_allows_for_packets_in_step_with_the_doppler_period():
    true = true_failure(10, margin_db=2.85)
    need(true > 0.01, "true fading keeps the promise")
    risk = plan_for_even_packets(link(10, 2.85))["risk"]
    conclude(risk > 0.5, f"{true:.2%} of the blocks fail, at a risk of {risk:.2g}")


@case("V111")
def test_the_mean_allows_for_packets_in_step_with_the_doppler_period():
    planned = 1 - plan_for_even_packets(link(10))["groups"][0]["mean_success"]
    true = true_failure(10)
    conclude(true <= planned + 0.002, f"{planned:.2%} should fail, and {true:.2%} do")


@case("V112")
def test_the_bound_holds_for_dense_packets_with_none_to_spare():
    """They meet even the briefest fades of a good seat."""
    plan = plan_for_even_packets(link(0.4, 26, 0), 60, 60)
    planned = 1 - plan["groups"][0]["worst_success"]
    true = true_failure(0.4, [packet / 30 for packet in range(60)], 60, 26, 0)
    conclude(true <= planned + 0.012, f"{planned:.2%} should fail, and {true:.2%} do")


@case("V231")
def test_simulated_phones_meet_the_doppler_echoes():
    run = simulate(even_packets(link(10)), "--best-effort")
    missed, true = 1 - run["groups"][0]["share"], true_failure(10)
    conclude(abs(true - missed) <= 0.002, f"{missed:.2%} fail, and {true:.2%} under true fading")


@case("V232")
def test_the_bound_holds_for_a_layer_that_mostly_fails():
    plan = plan_for_even_packets(link(2, -0.5), 40, 20)
    planned = 1 - plan["groups"][0]["worst_success"]
    true = true_failure(2, [packet / 20 for packet in range(40)], 20, -0.5)
    conclude(true <= planned + 0.015, f"{planned:.2%} should fail, and {true:.2%} do")


@case("V234")
def test_slow_fading_with_a_line_of_sight_is_planned_closely():
    need(true_failure(0.5, EVEN, 9, 5, 10) < 0.0025, "true fading needs more packets")
    plan = plan_for_even_packets(link(0.5, 5, 10))
    conclude(plan["feasible"], f"the bound is {plan['groups'][0]['worst_success']:.2%}")
