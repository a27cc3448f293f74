"""A host is cut off for 4 s, and its machine is then rebooted. It comes back on its own disk. The
phones that played from its lead must have their layers or be absent, and never be `in_doubt`.

With --control, only its process is restarted.
"""

import uuid

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind


def reboot_next(node):
    """Its next process finds another boot id, as after a loss of power."""
    boot_id = write("boot_id", f"{uuid.uuid4()}\n")
    mount = f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id"
    node._command = ["unshare", "--mount", "sh", "-ec", f'{mount}; exec "$@"', "sh", *node._command]


cluster = LabCluster(2).start()
run = cluster.air("run", "--segments=10")
host = cluster.lab.nodes["host-1"]
if not CONTROL:
    reboot_next(host)
cluster.strike(on("host-1", Kind.KILL, 6, 7), run)
run.at(2)
# The lab's own cuts spare the operator.
rules = [f"ip {end} {host.node.address} drop" for end in ("saddr", "daddr")]
with cluster.lab._network._filtering(rules):
    run.at(6.5)
verdict = run.result()
cluster.tell("run", verdict)
doubted = {row.segment for row in rows("run") if row.cause == "in_doubt" and row.segment <= 3}
conclude(not doubted, f"{verdict['verdict']}; in doubt {doubted}; {verdict['reasons'][-1:]}")
