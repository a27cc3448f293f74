"""Segments that no tower sent are `off_air`, also on hosts that were paused meanwhile."""

import collections

from bugs.harness.case import BUG, CROWD, RIGHT, UNSURE, finish
from bugs.harness.commands import faults, rows
from bugs.harness.runs import Run

towers = [(3, "kill", f"tower-{n}", 7) for n in (1, 2)]
pause = [(4, "pause", "host-1", 6)]
run = Run("run", CROWD, "--segments=14", "--hosts=2", faults(*towers, *pause))
run.result()
# Nothing of segments 6 to 8 was sent. host-2 is the control.
causes = [
    collections.Counter(
        absent or cause
        for segment, phone, _, cause, absent in rows(run.out)
        if 6 <= segment <= 8 and phone % 2 == host
    )
    for host in (0, 1)
]
figure = f"segments 6 to 8 on the paused host: {dict(causes[0])}; on the other: {dict(causes[1])}"
finish(
    UNSURE if set(causes[1]) != {"off_air"} else RIGHT if set(causes[0]) == {"off_air"} else BUG,
    figure,
)
