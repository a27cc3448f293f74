"""A walk with one bad stretch."""

import random

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import sets
from cases.harness.tables import GROUP, ask, fit
from cases.marks import case


@case("V199")
def test_the_models_smallest_budget_holds_on_its_own_trace():
    draw, worst = random.Random(12), 0.02 if CONTROL else 0.5
    flags = [int(draw.random() < (worst if 5600 < at < 6300 else 0.02)) for at in range(14_000)]
    model = fit(write("walk.txt", flags), "1-is-lost", "--segment-ms=500", interval=50)
    head = "budget = 500\nsegment_ms = 500\n[video]\nlayer_kbps = [2000]\n"
    least = ask("plan", write("s.toml", head + GROUP + model["model_lines"]))["min_budget"]
    replay = sets("group.stand." + model["replay_line"], budget=least)
    run = ask("simulate", "s.toml", "--freeze", *replay, "--phones=10000", "--out=run")
    conclude(
        run["verdict"] == "kept",
        f"the model's {least} slots give {run['groups'][0]['share']:.2%}; {model['warnings']}",
    )
