"""Unless `fit` warns, a plan for its model keeps the promise on the trace itself."""

import random

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.tables import ask, fit

# Ten minutes at 0.1% loss, with 4% for half a minute of every five. The control is steady.
draw = random.Random(6)
chances = (0.04 if at // 15_000 % 10 == 1 else 0.001 for at in range(300_000))
walk = write("walk.txt", [int(draw.random() < (0.005 if CONTROL else p)) for p in chances])
model = fit(walk, "1-is-lost", interval=2)
need(model["status"] == 0, model["stderr"])
if model["warnings"]:
    conclude(True, f"fit warns: {model['warnings']}")

scenario = write(
    "s.toml",
    "budget = 100\nsegments = 600\n[video]\nlayer_kbps = [120]\n"
    f'[[group]]\nname = "stand"\nphones = 200\ntarget_layer = 1\n{model["model_lines"]}',
)
replay = f"--set=group.stand.{model['replay_line']}"
budget = ask("plan", scenario)["min_budget"]
verdict = ask("simulate", scenario, f"--set=budget={budget}", "--freeze", replay, "--out=run")
need(verdict["status"] in (0, 1), verdict["stderr"])
conclude(
    verdict["verdict"] == "kept",
    f"the model needs {budget} slots, and the replay {ask('plan', scenario, replay)['min_budget']};"
    f" on the trace its plan is {verdict['verdict']}, at {verdict['groups'][0]['share']:.2%}",
)
