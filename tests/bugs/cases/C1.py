"""One tower restarts, and a second later the other dies. One is always up, so no outcome may
change.
"""

from bugs.harness.case import BUG, KESTREL, RIGHT, UNSURE, finish
from bugs.harness.commands import faults, sets, spoilt_by_segment
from bugs.harness.runs import Run

# At this budget the planner itself takes spread_ms = 15000.
options = ["--segments=28", "--phones=400", *sets(deadline_ms=20000, budget=712)]
restart, death = (18, "restart", "tower-1"), (19, "kill", "tower-2", 8)
# In the control the restart is long over.
runs = [
    Run("control", KESTREL, *options, faults((5, "restart", "tower-1"), death)),
    Run("struck", KESTREL, *options, faults(restart, death)),
]
verdicts = [run.result()["verdict"] for run in runs]
control, struck = (spoilt_by_segment(run.out) for run in runs)
finish(
    UNSURE if control else BUG if struck else RIGHT,
    (
        f"14 s apart: {verdicts[0]}, {control.total()} outcomes off air. "
        f"1 s apart: {verdicts[1]}, {struck.total()} off air, in segments {sorted(struck)}"
    ),
)
