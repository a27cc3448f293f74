"""Differences of times beside flags."""

import random

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.tables import GROUP, ask
from cases.marks import case


def plan_on(rows):
    write("walk.csv", rows)
    trace = 'trace = { file = "walk.csv", format = "1-is-lost", column = "lost", interval_ms = 20 }'
    head = "budget = 400\nspread_ms = 0\n[video]\nlayer_kbps = [800]\n"
    return ask("plan", write("s.toml", head + GROUP + trace))


@case("V264")
def test_an_outage_without_gaps_keeps_its_length():
    draw = random.Random(1)
    lost = [int(300 <= at % 750 < 325 or draw.random() < 0.02) for at in range(3000)]
    # As pandas' diff() gives them: none for a lost packet, nor for the next.
    gaps = ["" if lost[at] or lost[at - 1] else f"{draw.uniform(19, 21):.2f}" for at in range(3000)]
    right = plan_on(["lost", *lost]).get("min_budget")
    need(right, "the flags alone are not read")
    heading = "lost,rtt_ms" if CONTROL else "lost,time_diff_ms"
    got = plan_on([heading, *(f"{flag},{gap}" for flag, gap in zip(lost, gaps))])
    conclude(
        got["status"] == 2 or got["min_budget"] >= 0.98 * right,
        f"{got.get('min_budget')} slots, where the flags alone need {right}",
    )
