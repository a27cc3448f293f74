"""The first tier is down, and tower-1 is too for the first 3 s of that. Later tower-2, which is cut
off from the store, runs out of plans. Tower-1 is on air by then, so no slot may be lacking.

With --control, tower-1 is left alone.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

cluster = LabCluster(10).start()
faults = on([f"host-{number}" for number in range(1, 9)], Kind.KILL, 1, 17)
faults += on("tower-2", Kind.CUT, 1, 17, "store")
faults += [] if CONTROL else on("tower-1", Kind.KILL, 0.8, 4)
verdict = cluster.rehearse("run", faults, "--segments=16", "--set=plan_ahead=10")
starved = [row for row in rows("run") if row.phone % 10 >= 8 and row.cause in ("feed", "off_air")]
segments = sorted({row.segment for row in starved})
conclude(not starved, f"{verdict['verdict']}; {verdict['causes']}; no slots in segments {segments}")
