"""A damaged run must give status 2. Status 4 says that the machine failed."""

import shutil
from pathlib import Path

from bugs.harness.case import UNSURE, finish
from bugs.harness.commands import call
from bugs.harness.library import SMALL

Path("s.toml").write_text(SMALL)
call("simulate", "s.toml", "--segments", 12, "--out", "whole")
plans = Path("whole/plans.db").read_bytes()
found = {}
middle = plans.rindex(b"LPLN") + 100
for name, damaged in (
    ("control", plans[:middle] + bytes([plans[middle] ^ 1]) + plans[middle + 1 :]),
    ("cut", plans[: len(plans) // 2]),
):
    shutil.copytree("whole", name)
    Path(name, "plans.db").write_bytes(damaged)
    found[name] = (
        call("report", name, "--json"),
        call("explain", name, "--phone", 0, "--segment", 11, "--json"),
    )
if found["control"][0].returncode != 2:
    finish(UNSURE, "a flipped bit within a plan did not give status 2")
report, explain = found["cut"]
finish(
    int({report.returncode, explain.returncode} != {2}),
    (
        "with plans.db cut short, report gives status "
        f"{report.returncode} and explain {explain.returncode}: {report.stdout.strip()}"
    ),
)
