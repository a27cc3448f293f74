"""No cell of `export` may be a formula, also where a spreadsheet splits at semicolons."""

import csv
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import SMALL


def formulas(out, name):
    Path("s.toml").write_text(SMALL.replace('"far"', f'"{name}"'))
    if call("simulate", "s.toml", "--segments", 1, "--phones", 2, "--out", out).returncode == 2:
        return []
    lines = call("export", out).stdout.splitlines()
    print(lines[2])
    return [
        cell
        for mark in ",;"
        for row in csv.reader(lines, delimiter=mark)
        for cell in row
        if cell.startswith(tuple("=+-@"))
    ]


if formulas("control", "=1+1"):
    finish(UNSURE, "the control failed")
found = formulas("split", "far;=1+1;")
finish(int(bool(found)), f"cells that are formulas: {found}")
