"""The kernel kills a host for lack of memory. The host starts again, cannot reach the feed, and
its machine reboots. The time since the first death must not count as `down`.

Files of the case stand in for the kernel's count of such kills, and for the boot's id. With
--control, the first death is a plain kill.
"""

import subprocess
import time
import uuid

from bugs.harness.case import CONTROL, conclude, need, wait_for, write
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind
from promises.metrics import read_counters


def set_machine(memory_kills, boot):
    return write("vmstat", [f"oom_kill {memory_kills}"]), write("boot_id", [boot])


cluster = LabCluster(2)
first_boot = uuid.uuid4()
for file, place in zip(set_machine(0, first_boot), ("vmstat", "sys/kernel/random/boot_id")):
    subprocess.run(["mount", "--bind", file, f"/proc/{place}"], check=True)
run = cluster.start().air("run", "--segments=10", wait_s=30)
run.at(3.5)
with cluster.lab._effect(on("host-1", Kind.CUT, 0, 0)[0]):
    with cluster.killed("host-1"):
        set_machine(0 if CONTROL else 1, first_boot)
    node = cluster.lab.nodes["host-1"].node
    need(wait_for(lambda: read_counters(node, cluster.lab.cluster.tls()), 30), "it did not start")
    time.sleep(2)
    rebooting = cluster.killed("host-1")
    rebooting.__enter__()
    set_machine(0, uuid.uuid4())
rebooting.__exit__(None, None, None)
verdict = run.result()
cluster.tell("run", verdict)
conclude(
    (verdict["verdict"] == "kept") == CONTROL,
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
