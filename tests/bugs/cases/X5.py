"""When no budget is enough, `limiting_group` must be a group for which none is."""

import random
import shutil
import sys

from bugs.harness.case import DATA, TMP, UNSURE, write
from bugs.harness.commands import as_json

draw = random.Random(1)
for spot in range(4):
    write(f"spot{spot}.txt", (int(draw.random() < 0.02 * (spot + 1)) for _ in range(3000)))
plan = as_json("plan", shutil.copy(DATA / "X5.toml", TMP))
if plan.get("min_budget", 0) is not None:
    print(f"expected that no budget is enough: {plan.get('error') or plan['min_budget']}")
    sys.exit(UNSURE)
successes = {group["name"]: round(group["worst_success"], 4) for group in plan["groups"]}
target = plan["would_fit"]["limiting_target"]
print(
    f"worst phones {successes}; limiting_group {plan['limiting_group']}; "
    f"a target that would fit: {target}"
)
sys.exit(int(plan["limiting_group"] != "hopeless" or target is None))
