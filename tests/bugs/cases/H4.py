"""Many receivers of one phone, and a late spread: `run` must refuse it, or miss next to nothing."""

from bugs.harness.case import BUG, KESTREL, RIGHT, few_cores, finish
from bugs.harness.commands import harm
from bugs.harness.runs import Run

options = ["--set", "budget=1000", "--set", "spread_ms=950", "--segments", 8, "--hosts", 2]
each = 200 * few_cores()
run = Run("run", KESTREL.read_text(), *options, "--phones", 2 * each, "--receivers-per-host", each)
if run.refused():
    finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
verdict = run.result()
missed = sum(harm(verdict).values())
finish(
    BUG if missed > 16 * each // 200 else RIGHT,
    f"accepted, and {verdict['verdict']}: {missed} of {16 * each} outcomes missed",
)
