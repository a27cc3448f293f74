"""A host runs with a hanging disk and no way to the collectors. It loses power, and its parents
restart. It must not be `down` in the segments that it played.
"""

from bugs.harness.case import TMP, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = (
    on("host-1", Kind.STALL, 1.5, 10.6)
    + on("host-1", Kind.CUT, 0.5, 10.6, "collector")
    + on("host-1", Kind.POWER, 10.5, 12.5)
    + on(("tower-1", "tower-2", "host-2"), Kind.KILL, 10.7, 10.9)
)

cluster = LabCluster(2, FAULTS).start()
verdict = cluster.rehearse("run", FAULTS, "--segments=16")
down = {
    segment
    for segment, phone, _, _, absent in rows(TMP / "run")
    if phone % 2 == 0 and absent == "down" and segment <= 5
}
conclude(not down, f"{verdict['verdict']}: host-1 ran, and is down in segments {sorted(down)}")
