"""Both towers pause for 1.2 s, which costs no slot. Near its end, two hosts are killed. They come
back on their own disks, and their phones must be `down`, and never `in_doubt`.

With --control, the towers do not pause.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import TOWERS
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

cluster = LabCluster(3).start()
faults = [] if CONTROL else on(TOWERS, Kind.PAUSE, 2.5, 3.7)
faults += on("host-1", Kind.KILL, 3.65, 6) + on("host-2", Kind.KILL, 3.68, 6)
verdict = cluster.rehearse("run", faults, "--segments=9")
cluster.tell("run", verdict)
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
