"""A zone that is cut off with its own tower, member and collector has absent phones, and no misses.

The tower feeds the zone until its plans run out. With --two-collectors, the zone has two of them.
"""

import sys

from bugs.harness.case import conclude
from bugs.harness.commands import harm, rows, summary
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

HOSTS = 4
COLLECTORS = ("collector-1", "collector-2")[: 1 + ("--two-collectors" in sys.argv)]
ZONE = ("tower-1", "store-1", *COLLECTORS, "host-1", "host-2")

cluster = LabCluster(HOSTS).start()
outside = [name for name in cluster.lab.nodes if name not in ZONE]
verdict = cluster.rehearse("run", on(ZONE, Kind.CUT, 1.3, 15.3, *outside), "--segments=19")
cluster.tell("run", verdict)
absent = {(row.phone % HOSTS, row.absent) for row in rows("run") if row.absent}
conclude(
    verdict["verdict"] == "kept"
    and not harm(verdict)
    and absent == {(0, "cut_off"), (1, "cut_off")},
    summary(verdict),
)
