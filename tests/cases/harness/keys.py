"""What the keys of one owner get from the store."""

import base64
import http.client
import json

from cases.harness.case import need
from cases.harness.cluster import STORES

ALL_PLANS = {
    name: base64.b64encode(key).decode()
    for name, key in {"key": b"plans/", "range_end": b"plans0"}.items()
}


def is_answered(cluster, owner, member, port, path, request=None):
    """Whether etcd does it. `port` is an attribute of the member's place."""
    node = cluster.places[member]
    tls = cluster.layout.tls(owner=owner)
    link = http.client.HTTPSConnection(node.address, getattr(node, port), timeout=5, context=tls)
    try:
        link.request("POST" if request else "GET", path, request and json.dumps(request))
        return link.getresponse().status == http.HTTPStatus.OK
    except (OSError, http.client.HTTPException):
        return False
    finally:
        link.close()


def granted_to(cluster, owner):
    """What etcd lets these keys do, on any member and either port. It may delete all plans."""
    granted = []
    for member in STORES:
        read = member, "etcd_port", "/v3/kv/range", ALL_PLANS
        peer = member, "etcd_peer_port", "/members"
        need(is_answered(cluster, "operator", *read), f"the operator cannot read {member}")
        need(is_answered(cluster, STORES[0], *peer), f"a member cannot reach {member}'s peer port")
        delete = member, "etcd_port", "/v3/kv/deleterange", ALL_PLANS
        granted += [ask[:3] for ask in (read, peer, delete) if is_answered(cluster, owner, *ask)]
    return granted
