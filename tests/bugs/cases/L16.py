"""Where the page's advice names no risk, at most about 1% of the runs under it may break."""

import json
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call, page_data

SEEDS = 300
CELL = """segments = 10
budget = 110
[video]
layer_kbps = [200, 600]
[[group]]
name = "room"
phones = 20
target_layer = 2
"""
EVENT = 'loss = 0.02\n[[event]]\nat_s = 0\nfor_s = 11\ngroup = "room"\nloss = 0.4\nburst_ms = 20\n'


def trial(name, channel):
    Path(f"{name}.toml").write_text(CELL + channel)
    if call("simulate", f"{name}.toml", "--best-effort", "--out", name).returncode != 1:
        raise RuntimeError("the first run was not broken")
    advice = page_data(name)["advice"]
    options = [word for setting in advice["settings"] for word in ("--set", setting)]
    points = json.loads(
        call(
            "sweep",
            f"{name}.toml",
            *options,
            "--vary",
            f"seed=1:{SEEDS}:1",
            "--simulate",
            "--out",
            f"{name}-seeds",
            "--json",
        ).stdout
    )["points"]
    broken = sum(point["verdict"] == "broken" for point in points)
    return (
        broken > 9 + 2 * SEEDS * (advice["risk"] or 0),
        (
            f"{broken} of {SEEDS} seeds break under `{' '.join(options)}`, for which the page names"
            f" {'no risk' if advice['risk'] is None else advice['risk']}"
        ),
    )


wrong, told = trial(
    "control", "loss = 0.41\nburst_ms = 20\n"
)  # About the same loss, as the group's own.
print("with no event,", told)
if wrong:
    finish(UNSURE, "the control failed")
wrong, told = trial("event", EVENT)
finish(int(wrong), f"with the event, {told}")
