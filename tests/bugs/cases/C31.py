"""Both towers pause for 1.2 s, which is said to change no outcome. Just before they wake, a host
loses power. The batches that the collectors had acknowledged must keep their layers.

With --control, the towers do not pause.
"""

import uuid

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.cluster import TOWERS
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind


def reboot_next(node):
    """Its next process finds another boot id, as after a loss of power."""
    boot_id = write("boot_id", f"{uuid.uuid4()}\n")
    mount = f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id"
    node._command = ["unshare", "--mount", "sh", "-ec", f'{mount}; exec "$@"', "sh", *node._command]


cluster = LabCluster(2).start()
reboot_next(cluster.lab.nodes["host-1"])
pause = [] if CONTROL else on(TOWERS, Kind.PAUSE, 2.9, 4.1)
# Segment 2 is decoded just after 3 s, and sealed at 3.75 s.
options = "--segments=8", "--set=spread_ms=0", "--set=deadline_ms=500", "--set=budget=130"
verdict = cluster.rehearse("run", pause + on("host-1", Kind.KILL, 4, 5), *options)
cluster.tell("run", verdict)
doubted = {row.segment for row in rows("run") if row.cause == "in_doubt" and row.segment <= 2}
conclude(not doubted, f"{verdict['verdict']}; in doubt {doubted}; {verdict['reasons'][-1:]}")
