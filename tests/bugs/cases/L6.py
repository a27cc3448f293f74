"""Damage to outcomes.db must be noticed: a note in the verdict, and status 2 from `export`."""

import json
import shutil
import sqlite3
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import SMALL

Path("s.toml").write_text(SMALL)
call("simulate", "s.toml", "--segments", 12, "--out", "whole")
whole = call("report", "whole", "--json")
rows = call("export", "whole").stdout.count("\n") - 1
if whole.returncode != 0 or rows != 2400:
    finish(UNSURE, "the control failed")
usual_notes = json.loads(whole.stdout)["notes"]
original = Path("whole/outcomes.db").read_bytes()
page = int.from_bytes(original[16:18], "big")
silent, tried = [], 0
# The count of cells, in the header of each page but the first.
for offset in range(page + 4, len(original), page):
    for bit in (1, 2, 4, 8):
        shutil.rmtree("copy", ignore_errors=True)
        shutil.copytree("whole", "copy")
        damaged = bytearray(original)
        damaged[offset] ^= bit
        Path("copy/outcomes.db").write_bytes(damaged)
        verdict = json.loads(call("report", "copy", "--json").stdout)
        export = call("export", "copy")
        tried += 1
        if verdict.get("verdict", "kept") != "kept" and verdict["notes"] == usual_notes:
            check = sqlite3.connect("copy/outcomes.db").execute("PRAGMA integrity_check(1)")
            silent.append(
                f"{verdict['verdict']}: {verdict['reasons'][0]} export: status "
                f"{export.returncode}, {export.stdout.count(chr(10)) - 1} of {rows} rows. "
                f"SQLite's own check: {' '.join(check.fetchone()[0].split())}"
            )
print(*sorted(silent, key=lambda line: "status 0" not in line)[:1], sep="\n")
finish(
    int(bool(silent)),
    f"{len(silent)} of {tried} flipped bits changed the verdict with no word of damage",
)
