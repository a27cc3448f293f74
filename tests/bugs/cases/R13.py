"""One wrong bit in a spool's header costs all its unsent reports, though each is whole."""

import re
import sys

from bugs.harness.case import BUG, RIGHT, TMP
from bugs.harness.cluster import COLLECTORS
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

# The lab's first flip strikes the format number.
FAULTS = on(COLLECTORS, Kind.KILL, 0.3, 10) + on("host-1", Kind.FLIP, 8.6, 9)


def trial():
    cluster = LabCluster(2).start()
    verdict = cluster.rehearse("run", FAULTS, "--segments=12", wait_s=8)
    log = (TMP / "nodes" / "host-1" / "log").read_text()
    print(*re.findall(r"\d+ reports were saved from it", log), "|", *verdict["reasons"])
    present = {row.segment for row in rows("run") if row.phone == 0 and row.layer > 0}
    lost = set(range(7)) - present
    print(f"of the 7 batches that host-1 had synced, lost: {len(lost)}")
    return BUG if lost else RIGHT


sys.exit(trial())
