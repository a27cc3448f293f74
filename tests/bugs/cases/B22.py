"""A tower's labels are both damaged. Doing what its refusal says must let it start on its disk.

With --control, the node is a host.
"""

import os

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, small_cluster

ADDRESS = f"127.105.22.{os.getpid() % 250 + 1}"
NAME = "host-1" if CONTROL else "tower-1"


def ends(cluster):
    cluster.start(NAME)
    return wait_for(lambda: cluster.nodes[NAME].poll() is not None, 3)


def trial(cluster):
    cluster.start().serving()
    cluster.run("match", "--segments=2").result()
    cluster.stop(NAME)
    labels = list(cluster.data(NAME).glob("node*.json"))
    for label in labels:
        label.write_text("")
    need(ends(cluster) and "delete node.json" in cluster.log(NAME), "it gave no such advice")
    for label in labels:
        label.unlink()
    return not ends(cluster), cluster.log(NAME).splitlines()[-1]


conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: ADDRESS, supervised=False)))
