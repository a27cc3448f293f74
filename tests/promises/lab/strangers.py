"""Knocks at a node's doors with another cluster's keys, and with none."""

import asyncio
import contextlib
import http.client
import ssl

from promises.cluster import Cluster, Node
from promises.etcd import UNANSWERED
from promises.link import BROKEN, SILENCE_S, dial

SERVICES = {
    "store": "status",
    "tower": "feed",
    "host": "feed",
    "collector": "reports/take",
}


def doors_open_to_strangers(node: Node, cluster: Cluster, other: Cluster) -> list[str]:
    # Only members may use etcd's peer port.
    by_operator, by_member = (_doors(node, cluster.tls(owner=o)) for o in ("operator", "store-2"))
    if not all(by_operator[door] or by_member[door] for door in by_operator):
        raise RuntimeError(f"{node.name} refuses even its own, so a refusal proves nothing")
    keyless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    keyless.check_hostname = False
    keyless.verify_mode = ssl.CERT_NONE
    strangers = {"another cluster's keys": cluster.tls(keys_from=other), "no keys": keyless}
    return [
        f"{door} with {keys}"
        for keys, tls in strangers.items()
        for door, opened in _doors(node, tls).items()
        if opened
    ]


def _doors(node: Node, tls: ssl.SSLContext) -> dict[str, bool]:
    doors = {"a link": asyncio.run(_links(node, tls))}
    if node.role == "store":
        doors["an etcd client"] = _answers(node, node.etcd_port, tls)
        doors["an etcd peer"] = _answers(node, node.etcd_peer_port, tls)
    return doors


async def _links(node: Node, tls: ssl.SSLContext) -> bool:
    with contextlib.suppress(*BROKEN):
        async with dial(node, SERVICES[node.role], tls):
            return True
    return False


def _answers(node: Node, port: int, tls: ssl.SSLContext) -> bool:
    connection = http.client.HTTPSConnection(node.address, port, timeout=SILENCE_S, context=tls)
    with contextlib.closing(connection), contextlib.suppress(*UNANSWERED):
        connection.request("GET", "/version")
        connection.getresponse()
        return True
    return False
