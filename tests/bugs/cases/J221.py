"""One store member's disk is full. The other two commit, so a run must start.

With --control, the disk keeps its room.
"""

import contextlib
import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, small_cluster

NAME = "store-3"
VOLUME = TMP / "volume"


def trial(cluster):
    cluster.start(NAME, data=VOLUME / "data").start().serving()
    if not CONTROL:
        with contextlib.suppress(OSError), (VOLUME / "ballast").open("wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(4096))
    # This one gives the member something to write.
    first = cluster.run("first", "--segments=1").finish()
    need(CONTROL or wait_for(lambda: "is full" in cluster.log(NAME), 30), "it noticed nothing")
    second = cluster.run("second", "--segments=1").finish()
    return (first.status, second.status) == (0, 0), f"{first.verdict}; {second.verdict}"


enter_namespaces()
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", VOLUME], check=True)
try:
    conclude(*trial(small_cluster(1, FOUR_PHONES)))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
