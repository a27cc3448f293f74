"""A host's link carries only part of its feed, and the host is paused for 1.6 s. The pause may
excuse the segment on whose way it wholly lay, and not those beside it.
"""

import subprocess

from bugs.harness.case import TMP, conclude, need
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

STREAM = "--set=spread_ms=0", "--set=packet_bytes=1000", "--set=video.layer_packets=[50,50,100]"

cluster = LabCluster(2).start()
link = "dev", cluster.lab.nodes["host-1"].node.address, "root"
run = cluster.air("run", "--segments=9", *STREAM)
subprocess.run(
    ["tc", "qdisc", "add", *link, "tbf", "rate", "1800kbit", "burst", "10k", "latency", "400ms"],
    check=True,
)
for thread in cluster.strike(on("host-1", Kind.PAUSE, 5.1, 6.7), run):
    thread.join()
run.at(9.5)
subprocess.run(["tc", "qdisc", "del", *link], check=True)
verdict = run.result()
cluster.tell("run", verdict)
own = [row for row in rows(TMP / "run") if row.phone % 2 == 0]
# A host that is short of CPU calls the slots that it lacked `missed`.
need(any(row.cause in ("feed", "missed") and row.segment < 5 for row in own), "the link kept up")
absent = sorted({row.segment for row in own if row.absent})
conclude(set(absent) <= {6}, f"absent from segments {absent}")
