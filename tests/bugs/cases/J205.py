"""A host's feed is dry for 1.1 s, and the host is then paused for 1.2 s. The lead absorbs either
alone. Nobody can tell whether the feed would have come back, so what is lost is no sure miss.
"""

from bugs.harness.case import conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = on("host-1", Kind.CUT, 2.85, 4.05, "tower", "host") + on("host-1", Kind.PAUSE, 3.95, 5.15)

cluster = LabCluster(2).start()
verdict = cluster.rehearse("run", FAULTS, "--segments=8", "--set=spread_ms=0", "--set=budget=100")
cluster.tell("run", verdict)
conclude(
    not verdict["causes"].get("feed"),
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
