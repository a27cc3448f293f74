"""The crowd that `run` advises must not miss during the scenario's own event."""

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.commands import spoilt
from bugs.harness.runs import Run, largest_accepted

SCENARIO = """
budget = 1400
segments = 12
[video]
layer_kbps = [300, 1000, 2000, 4000]
[[group]]
name = "stand"
phones = 1000
target_layer = 4
loss = [0.0, 0.002]
[[event]]
at_s = 3
for_s = 3
group = "stand"
loss = 0.4
"""
options = ["--hosts", 2, "--receivers-per-host", 1]
phones = largest_accepted(SCENARIO, *options)
run = Run("run", SCENARIO, *options, "--phones", phones, "--fit")
verdict, counts = run.result(), run.counts()
during, after = spoilt(counts, range(2, 6)), spoilt(counts, range(8, 12))
figure = (
    f"{verdict['verdict']} with the advised {verdict['phones']} phones: {during} missed in "
    f"the event's four segments, and {after} in the last four"
)
if during > 3 * after + verdict["phones"] // 25:
    finish(BUG, figure)
finish(RIGHT if after < verdict["phones"] // 25 else UNSURE, figure)
