"""Silent connections with no keys must not take a node out of the cluster.

The nodes may open 512 files, about twice what docs/cluster.md asks for.
"""

import resource
import socket
import time

from bugs.harness.case import finish
from bugs.harness.cluster import FOUR_PHONES, TOWERS, Cluster


def silent_connections(node, count):
    held = [socket.socket() for _ in range(count)]
    for link in held:
        link.setblocking(False)
        link.connect_ex((node.address, node.metrics_port))
        time.sleep(0.003)
    return held


resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
cluster = Cluster(2, FOUR_PHONES).start(prefix=["prlimit", "--nofile=512"])
cluster.run("control", "--segments", 2).result()
held = [silent_connections(cluster.places[tower], 600) for tower in TOWERS]
result = cluster.run("crowded", "--segments", 2, "--wait", 30).finish(100).json
whole = "verdict" in result and result["unreported"] == 0 and "off_air" not in result["causes"]
finish(
    int(not whole),
    (
        "with 600 silent connections to each tower's metrics port: "
        f"{result.get('verdict') or result['error']}"
    ),
)
