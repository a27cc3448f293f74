"""A sweep must answer for the inputs that it checked at its start, even if the files are edited
meanwhile.
"""

import json
import subprocess
import time
from pathlib import Path

from bugs.harness.case import PROGRAM, UNSURE, finish
from bugs.harness.library import SMALL


def sweep(out, sign, new_text, *words):
    """The status and points of a sweep whose scenario is saved anew, in one step, once `sign`
    exists.
    """
    Path("s.toml").write_text(SMALL)
    run = subprocess.Popen(
        [PROGRAM, "sweep", "s.toml", *words, "--threads", "1", "--out", out, "--json"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    while not Path(out, sign).exists() and run.poll() is None:
        time.sleep(0.005)
    time.sleep(0 if sign else 0.02)
    Path("new.toml").write_text(new_text)
    Path("new.toml").replace("s.toml")
    if Path(out, "sweep.csv").exists():
        raise RuntimeError("the sweep ended before the edit")
    points = json.loads(run.communicate(timeout=100)[0]).get("points", [])
    return run.returncode, [(point["min_budget"], point.get("verdict")) for point in points]


planned = "--vary", "seed=1:8:1"
simulated = "--vary", "seed=1:4:1", "--simulate", "--phones", "10000"
controls = sweep("a", "", SMALL, *planned), sweep("b", "points/1", SMALL, *simulated)
cases = (
    sweep("c", "", SMALL.replace("[0.2, 0.3]", "[0.02, 0.03]"), *planned),
    sweep("d", "points/1", SMALL.replace("[0.2, 0.3]", "[0.8, 0.9]"), *simulated),
)
if any(status != 0 or len(set(points)) != 1 for status, points in controls):
    finish(UNSURE, f"the controls gave {controls}")
finish(
    int(any(case != control and case[0] != 2 for case, control in zip(cases, controls))),
    (
        f"(min_budget, verdict) by seed: {cases[0][1]} and {cases[1][1]}; with no change, all are "
        f"{controls[0][1][0]} and {controls[1][1][0]}"
    ),
)
