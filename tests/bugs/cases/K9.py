"""500 receivers a core: `run` must refuse them, or miss nothing in its first and last segments."""

from bugs.harness.case import BUG, KESTREL, RIGHT, UNSURE, few_cores, finish
from bugs.harness.commands import sets, spoilt
from bugs.harness.runs import Run

cores = few_cores()
layout = ["--hosts", 3 * cores, "--receivers-per-host", 160, "--phones", 1200 * cores]
run = Run("run", KESTREL.read_text(), *sets(budget=1040, spread_ms=750), "--segments", 10, *layout)
if run.refused():
    finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
run.result()
counts = run.counts()
ends, between = spoilt(counts, [0, 9]), spoilt(counts, range(1, 9))
finish(
    BUG if ends > between else UNSURE if between else RIGHT,
    f"{ends} missed in the first and last segments, and {between} in the eight between",
)
