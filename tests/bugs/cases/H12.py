"""On a run that sizing advised, restarts of a tower, store members and collectors must cost
nothing.
"""

from bugs.harness.case import BUG, KESTREL, RIGHT, UNSURE, few_cores, finish
from bugs.harness.commands import fault, spoilt
from bugs.harness.runs import Run, largest_accepted

options = ["--set", "budget=1040", "--segments", 36]
STRUCK = (4, 12, 20, 28)
NODES = ("tower-1", "store-1", "store-2", "collector-1", "collector-2", "collector-3")
faults = "".join(
    fault(segment + 1.6 + segment / 200, "restart", node) for segment in STRUCK for node in NODES
)
few_cores()
phones = largest_accepted(KESTREL.read_text() + faults, *options)
run = Run("run", KESTREL.read_text() + faults, *options, "--phones", phones, "--fit")
verdict, counts = run.result(), run.counts()
struck = spoilt(counts, [segment + lag for segment in STRUCK for lag in (0, 1)])
calm = spoilt(counts, [segment + lag for segment in STRUCK for lag in (-2, -1, 5)])
figure = (
    f"{verdict['verdict']} with {verdict['phones']} phones: {struck} missed in the 8 "
    f"segments at the restarts, and {calm} in 12 calm ones"
)
if struck > 3 * calm + phones // 1000:
    finish(BUG, figure)
finish(RIGHT if calm < phones // 100 else UNSURE, figure)
