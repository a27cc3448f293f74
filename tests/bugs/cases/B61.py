"""With a long spread, a restart of 0.1 s excuses seven segments that a failed feed lost, where the
manual allows four, and `broken` becomes `kept`.

With --control, the host is not restarted.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FEED_FAILS = on("host-1", Kind.CUT, 3.1, 18.5, "tower", "host")
RESTART = [] if CONTROL else on("host-1", Kind.KILL, 10.6, 10.7)
OPTIONS = ["--segments=12", "--set=deadline_ms=8000", "--set=spread_ms=6000"]

cluster = LabCluster(2).start()
verdict = cluster.rehearse("run", FEED_FAILS + RESTART, *OPTIONS)
cluster.tell("run", verdict)
down = {row.segment for row in rows("run") if row.absent == "down"}
conclude(
    verdict["verdict"] != "kept" and len(down) <= 4,
    f"{verdict['verdict']}; segments that count as down: {len(down)}",
)
