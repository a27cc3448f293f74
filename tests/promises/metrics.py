"""A node's Prometheus metrics."""

import contextlib
import http.client
import ssl
from collections import Counter

from promises.cluster import Node
from promises.etcd import UNANSWERED

PATIENCE_S = 10.0


def read_counters(node: Node, tls: ssl.SSLContext) -> Counter[str]:
    """Each is summed over its labels. A node that does not answer has none."""
    connection = http.client.HTTPSConnection(
        node.address, node.metrics_port, timeout=PATIENCE_S, context=tls
    )
    lines: list[str] = []
    with contextlib.closing(connection), contextlib.suppress(*UNANSWERED):
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    counters: Counter[str] = Counter()
    for series, _, value in (line.rpartition(" ") for line in lines if not line.startswith("#")):
        if (name := series.partition("{")[0]).endswith("_total"):
            counters[name] += int(float(value))
    return counters
