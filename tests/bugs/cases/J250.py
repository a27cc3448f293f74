"""Where no group limits the budget, a sweep says so as `plan` does."""

from bugs.harness.case import TMP, conclude, write
from bugs.harness.tables import ask

group = '[[group]]\nname = "stand"\nphones = 10\ntarget_layer = 0\nloss = 0.1\n'
scenario = write("s.toml", f"budget = 100\nspread_ms = 0\n[video]\nlayer_kbps = [100]\n{group}")
plan = ask("plan", scenario)["limiting_group"]
points = ask("sweep", scenario, "--vary", "budget=100,110", "--out", TMP / "out")["points"]
swept = points[0]["limiting_group"]
conclude(swept == plan, f"limiting_group is {swept!r} in the sweep, and {plan!r} in the plan")
