"""A run that goes through a trace under shared fades must be planned closely and truly. The loose
proof that made it slow asks for three times the slots. `bench/run limits` has the time.
"""

import json

from bugs.harness.case import ROOT, conclude
from bugs.harness.claims import at_least
from bugs.harness.commands import call, sets, simulate

WORDS = [
    ROOT / "examples/measured-venue/venue.toml",
    *sets("segments=600", "shared_fades={loss=0.4,burst_ms=100}", "plan_for=0.99", "budget=900"),
]

done = call("plan", *WORDS, "--json")
if done.returncode != 0:
    conclude(False, f"plan ends with {done.returncode}: {done.stdout[:200]}")
plan = json.loads(done.stdout)
worst = simulate(*WORDS, "--phones=400")["groups"][0]["worst_phone"]
allowed = 1 - plan["groups"][0]["worst_success"]
chance = 200 * at_least(worst["present"] - worst["reached"], worst["present"], allowed)
conclude(
    chance > 1e-6,
    f"{plan['min_budget']} slots. The bound allows {allowed:.2%}, "
    f"and the worst phone gets {worst['reached']} of {worst['present']}",
)
