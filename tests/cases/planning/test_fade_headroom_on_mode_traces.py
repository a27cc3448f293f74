"""The report's limit on fades covers the fades that the group has."""

import random

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.commands import new_directory, page_data, sets, simulate
from cases.marks import case


def walk(name, loss, burst):
    coins, lost = random.Random(1), [False]
    while len(lost) < 40_000:
        lost.append(coins.random() < (1 - 1 / burst if lost[-1] else loss / (1 - loss) / burst))
    write(name, map(int, lost))
    return f'{{ file = "{name}", format = "1-is-lost", interval_ms = 10 }}'


@case("V40")
def test_the_limit_on_fades_stretches_the_traces_of_modes():
    """With a trace for each mode, fades within the page's limit must keep the promise."""
    robust, fast = walk("robust.txt", 0.08, 3), walk("fast.txt", 0.2, 4)
    traces = {"trace": fast} if CONTROL else {"mode_trace.r": robust, "mode_trace.f": fast}
    scenario = write(
        "s.toml",
        [
            "budget = 58",
            "spread_ms = 700",
            "video.layer_kbps = [40]",
            'mode = [{ name = "r", packet_bytes = 100 }, { name = "f", packet_bytes = 150 }]',
            '[[group]]\nname = "a"\nphones = 1000\ntarget_layer = 1',
            *(f"{key} = {trace}" for key, trace in traces.items()),
        ],
    )
    run = new_directory()
    need(simulate(scenario, out=run)["verdict"] == "kept", "the first run is not kept")
    limit = page_data(run)["groups"][0]["headroom"]["fades"]
    factor = min(limit or 1, 4)
    longer = sets(*(f"group.a.{key}.interval_ms={10 * factor}" for key in traces))
    share = simulate(scenario, "--freeze", *longer)["groups"][0]["share"]
    conclude(share >= 0.985, f"the page allows {limit} times the fades; {factor} give {share:.2%}")
