"""A row of sweep.csv must name the values that its point had, or the sweep must be refused."""

import csv
import json
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import SMALL


def wrong_rows(out, key, *words):
    """Of the group `near`: what the row says of `key`, and what the point's stored run has."""
    status = call("sweep", "s.toml", "--segments", 1, "--simulate", "--out", out, *words).returncode
    if status == 2:
        return []
    wrong = []
    for number, row in enumerate(csv.DictReader(Path(out, "sweep.csv").open()), 1):
        used = json.loads(Path(out, f"points/{number}/run.json").read_text())["scenario"]["group"][
            0
        ][key]
        used = used[1] if isinstance(used, list) else used
        if float(row[f"group.near.{key}"]) != used:
            wrong.append(
                f"near.{key} is {row[f'group.near.{key}']} in the row, and {used} in the run"
            )
    return wrong


Path("s.toml").write_text(SMALL)
one, every = ("--vary", "group.near.loss=0.01,0.3"), ("--vary", "group.*.loss=0.1,0.2")
phones = ("--vary", "group.near.phones=10,1000")
if wrong_rows("control1", "loss", *every, *one) or wrong_rows("control2", "phones", *phones):
    finish(UNSURE, "the control failed")
wrong = wrong_rows("loss", "loss", *one, *every) + wrong_rows(
    "phones", "phones", *phones, "--phones", 500
)
print(*wrong, sep="\n")
finish(int(bool(wrong)), f"{len(wrong)} of 6 rows name a value that was not used")
