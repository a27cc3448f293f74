"""While a host's disk hangs, one older unsent report keeps all newer ones from the collectors."""

import sys

from bugs.harness.case import BUG, RIGHT
from bugs.harness.cluster import COLLECTORS
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

FAULTS = (
    on(COLLECTORS, Kind.KILL, 2.6, 5.0)
    + on("host-1", Kind.STALL, 3.9, 14.7)
    + on("host-1", Kind.POWER, 14.6, 15)
)


def trial():
    cluster = LabCluster(2, FAULTS).start()
    verdict = cluster.rehearse("run", FAULTS, "--segments=18", wait_s=8)
    print(f"{verdict['verdict']}.", *verdict["reasons"])
    played = {row.segment for row in rows("run") if row.phone == 0 and row.layer > 0}
    lost = set(range(4, 12)) - played
    print(f"of the 8 batches that host-1 sealed with all collectors up, lost: {len(lost)}")
    return BUG if lost else RIGHT


sys.exit(trial())
