"""A host is killed while it syncs a report. Nothing is lost, yet the run stays `incomplete`."""

import sys

from bugs.harness.case import BUG, RIGHT
from bugs.harness.lab import LabCluster
from bugs.harness.shim import shim_environment
from promises.faults import Fault, Kind

HOSTS = 6
# Segment 2 is sealed at 4.25 s. Hosts 1 to 5 die 15 ms apart, and start again 2 s later.
KILLS = [
    Fault(f"host-{n + 1}", Kind.KILL, 4.245 + 0.015 * n, 6.3 + 0.2 * n) for n in range(HOSTS - 1)
]


def trial():
    cluster = LabCluster(HOSTS)
    for fault in KILLS:
        cluster.lab.nodes[fault.node].disk.environment = shim_environment(SYNC_MS=50)
    cluster.start().rehearse("run", KILLS, "--segments=11", wait_s=8)
    verdict = cluster.fetched("run", wait_s=5)
    print(f"{verdict['verdict']}. {' '.join(verdict['reasons'])}")
    print(
        f"killed hosts whose gap stays unreported: {len(verdict['unreported_hosts'])} of"
        f" {len(KILLS)}"
    )
    return BUG if verdict["unreported"] else RIGHT


sys.exit(trial())
