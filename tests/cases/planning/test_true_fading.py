"""A plan for seats' SINR holds on a link that truly fades."""

import cmath
import math
import random

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import as_json
from cases.marks import case

PACKETS, SOURCES, RICIAN_K, MARGIN_DB = 20, 9, 4, 3


def true_failure(doppler_hz: float) -> float:
    """For even packets over 2 s, under a line of sight and a sum of scattered waves."""
    blocks, waves = 6000, 32
    draw = random.Random(1)
    failures = 0
    for _ in range(blocks):
        gains = [complex(math.sqrt(RICIAN_K))] * PACKETS
        for index in range(waves):
            hz = doppler_hz * math.cos(math.pi * (index + draw.random()) / waves)
            step = cmath.rect(1, math.tau * hz * 2 / PACKETS)
            wave = cmath.rect(math.sqrt(draw.expovariate(waves)), math.tau * draw.random())
            gains = [gain + wave * step**packet for packet, gain in enumerate(gains)]
        level = (RICIAN_K + 1) * 10 ** (-MARGIN_DB / 10)
        failures += sum(abs(gain) ** 2 > level for gain in gains) < SOURCES
    return failures / blocks


@case("S142")
def test_the_bound_holds_for_packets_in_step_with_the_doppler_period():
    """Ten packets a second, at 10 Hz with a line of sight, fail no oftener than planned."""
    doppler_hz = 7 if CONTROL else 10
    scenario = write(
        "s.toml",
        f"""
budget = {PACKETS}
segment_ms = 2000
spread_ms = 0
video.layer_kbps = [{SOURCES * 4}]
coding.packets = [{PACKETS}]
mode = [{{ name = "only", packet_bytes = 1000, sinr_db = 0.26 }}]
[[group]]
name = "a"
phones = 1000
target_layer = 1
sinr_db = {MARGIN_DB}
fading = {{ doppler_hz = {doppler_hz}, rician_k = {RICIAN_K} }}
""",
    )
    planned = 1 - as_json("plan", scenario)["groups"][0]["worst_success"]
    true = true_failure(doppler_hz)
    conclude(true <= planned + 0.002, f"{planned:.2%} should fail, and {true:.2%} do")
