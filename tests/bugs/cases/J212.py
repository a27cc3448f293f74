"""The kernel kills a host for lack of memory, and its machine reboots before the node has started
again. The time since the death must not count as `down`.

Files of the case stand in for the kernel's count of such kills, and for the boot's id. With
--control, the machine does not reboot.
"""

import subprocess
import uuid

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.lab import LabCluster


def set_machine(memory_kills, boot):
    return write("vmstat", [f"oom_kill {memory_kills}"]), write("boot_id", [boot])


cluster = LabCluster(2)
first_boot = uuid.uuid4()
for file, place in zip(set_machine(0, first_boot), ("vmstat", "sys/kernel/random/boot_id")):
    subprocess.run(["mount", "--bind", file, f"/proc/{place}"], check=True)
run = cluster.start().air("run", "--segments=10", wait_s=30)
run.at(3.5)
with cluster.killed("host-1"):
    set_machine(1, first_boot)
    run.at(6)
    if not CONTROL:
        set_machine(0, uuid.uuid4())
verdict = run.result()
cluster.tell("run", verdict)
conclude(
    verdict["verdict"] != "kept",
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
