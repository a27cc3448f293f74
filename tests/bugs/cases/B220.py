"""A burst of radio loss costs a host's phones their target in one segment, so the run is `broken`.
Both towers pause for 1.2 s, and the host loses power after the collectors have taken that batch.
Faults must not turn `broken` into `kept`.

With --control, the towers do not pause.
"""

import uuid

from bugs.harness.case import CONTROL, DATA, conclude, need, write
from bugs.harness.cluster import TOWERS
from bugs.harness.commands import simulate
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

BURST = '[[event]]\nat_s = 2\nfor_s = 1\ngroup = "*"\nloss = 0.3\n'


def reboot_next(node):
    """Its next process finds another boot id, as after a loss of power."""
    boot_id = write("boot_id", f"{uuid.uuid4()}\n")
    mount = f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id"
    node._command = ["unshare", "--mount", "sh", "-ec", f'{mount}; exec "$@"', "sh", *node._command]


cluster = LabCluster(1).start()
scenario = write("burst.toml", (DATA / "one-group.toml").read_text() + BURST)
options = "--segments=10", "--set=spread_ms=0", "--set=deadline_ms=250", "--set=budget=130"
need(simulate(scenario, *options)["verdict"] == "broken", "the burst does not break the run")
reboot_next(cluster.lab.nodes["host-1"])
pause = [] if CONTROL else on(TOWERS, Kind.PAUSE, 2.9, 4.1)
# Segment 2 is decoded just after 3 s, and sealed at 3.5 s.
faults = pause + on("host-1", Kind.KILL, 4, 5)
verdict = cluster.rehearse("run", faults, *options, scenario=scenario)
cluster.tell("run", verdict)
conclude(verdict["verdict"] != "kept", f"{verdict['headline']}; present {verdict['causes']}")
