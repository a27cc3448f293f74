"""A host that was paused must be absent or right, also if the pause ends just before a block does.
"""

import os

from bugs.harness.case import BUG, KESTREL, RIGHT, UNSURE, finish
from bugs.harness.commands import faults, sets, spoilt_by_segment
from bugs.harness.runs import Run

cores = sorted(os.sched_getaffinity(0))[-2:]
options = [
    "--segments=22",
    "--phones=2000000",
    "--fit",
    "--hosts=1",
    *sets(deadline_ms=200, spread_ms=0),
]
# Each pause lasts 2.6 s, and ends 70 ms before the end of segment 5, 11 or 17.
pauses = faults(*((segment - 1.67, "pause", "host-1", 2.6) for segment in (5, 11, 17)))
run = Run("run", KESTREL, *options, pauses, prefix=["taskset", "-c", ",".join(map(str, cores))])
verdict = run.result()
missed = spoilt_by_segment(run.out)
struck = sum(missed[segment] for segment in (5, 11, 17))
control = missed.total() - struck
figure = (
    f"{verdict['verdict']}, with {verdict['phones']} phones: {struck} present outcomes missed in"
    f" the 3 segments in which a pause ended, and {control} in all others"
)
if struck > 3 * control + verdict["phones"] // 50:
    finish(BUG, figure)
finish(RIGHT if control < verdict["phones"] // 20 else UNSURE, figure)
