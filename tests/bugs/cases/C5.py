"""Both towers are `cut` for 6 s. Those segments are `off_air`, and a fault of the hosts cannot
excuse them.
"""

from bugs.harness.case import BUG, CROWD, RIGHT, UNSURE, finish
from bugs.harness.commands import faults
from bugs.harness.runs import Run


def towers(action):
    return [(3, action, f"tower-{n}", 6) for n in (1, 2)]


hosts = [(3.2, "kill", f"host-{n}", 5.8) for n in (1, 2)]
trials = {
    "towers cut": towers("cut"),
    "towers cut, hosts killed": towers("cut") + hosts,
    "towers paused, hosts killed": towers("pause") + hosts,
}
runs = [
    Run(f"run-{n}", CROWD, "--segments=14", "--hosts=2", faults(*struck))
    for n, struck in enumerate(trials.values())
]
alone, both, control = verdicts = [run.result() for run in runs]
figure = "; ".join(
    f"{name}: {v['verdict']}, feed {v['causes'].get('feed', 0)}, off_air"
    f" {v['causes'].get('off_air', 0)}"
    for name, v in zip(trials, verdicts)
)
if control["verdict"] != "broken" or alone["verdict"] != "broken":
    finish(UNSURE, figure)
finish(BUG if both["verdict"] == "kept" or alone["causes"].get("feed") else RIGHT, figure)
