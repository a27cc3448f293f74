"""A collector whose disk is full is upgraded. It must start, since it may hold the last copy of a
report, and its label must then keep the earlier release out.
"""

import contextlib
import json
import subprocess

from bugs.harness.case import TMP, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, small_cluster

NAME = "collector-1"
VOLUME = TMP / "volume"
LABEL = VOLUME / "node.json"


def starts(cluster):
    node = cluster.start(NAME, data=VOLUME).nodes[NAME]

    def answers():
        return cluster.metric(NAME, "collector_disk_failing") is not None

    need(wait_for(lambda: answers() or node.poll() is not None, 30), "it hangs")
    return node.poll() is None


def trial(cluster):
    need(starts(cluster), "it does not start with room")
    cluster.stop(NAME)
    label = json.loads(LABEL.read_text())
    LABEL.write_text(json.dumps({"format": 3, "cluster": label["cluster"], "node": NAME}))
    (VOLUME / "node-copy.json").unlink()
    with contextlib.suppress(OSError), (VOLUME / "ballast").open("wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(4096))
    return starts(cluster) and json.loads(LABEL.read_text()) == label, cluster.log(NAME)


enter_namespaces()
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "disk", VOLUME], check=True)
try:
    conclude(*trial(small_cluster(1, FOUR_PHONES, supervised=False)))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
