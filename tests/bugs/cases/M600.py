"""Ten hosts to a core, and a late spread: `run` must refuse it, or name a crowd that fits."""

from bugs.harness.case import KESTREL, RIGHT, conclude, few_cores, finish
from bugs.harness.commands import harm, sets, summary
from bugs.harness.runs import Run

SEGMENTS = 6
late = sets("coding.scheme=systematic", budget=1000, spread_ms=950)
layout = ["--hosts", 10 * few_cores(), "--receivers-per-host", 2]
run = Run("run", KESTREL, *late, *layout, "--segments", SEGMENTS, "--phones", 100_000, "--fit")
if run.refused() and "fewer hosts" in run.said:
    finish(RIGHT, f"refused: {run.said.splitlines()[-1]}")
verdict = run.result()
conclude(sum(harm(verdict).values()) <= SEGMENTS * verdict["phones"] // 200, summary(verdict))
