"""One etcd member's JSON gateway. The checker only ever reads."""

import base64
import http.client
import json
import ssl
from typing import Any

from promises.cluster import Node

UNANSWERED = (OSError, http.client.HTTPException)


def _encode(key: str) -> str:
    return base64.b64encode(key.encode()).decode()


class Member:
    """Calls block, and raise one of UNANSWERED after `patience_s`."""

    def __init__(self, node: Node, tls: ssl.SSLContext, patience_s: float) -> None:
        self._connection = http.client.HTTPSConnection(
            node.address, node.etcd_port, timeout=patience_s, context=tls
        )

    def read(self, ranges: list[tuple[str, str]]) -> dict[str, bytes]:
        """From each first key up to the one beyond. It is linearizable, so it needs a quorum."""
        reads = [
            {"request_range": {"key": _encode(first), "range_end": _encode(beyond)}}
            for first, beyond in ranges
        ]
        return {
            base64.b64decode(pair["key"]).decode(): base64.b64decode(pair.get("value", ""))
            for answer in self._call("kv/txn", {"success": reads})["responses"]
            for pair in answer["response_range"].get("kvs", [])
        }

    def leads(self) -> bool:
        status = self._call("maintenance/status", {})
        return bool(status.get("leader") == status["header"]["member_id"])

    def _call(self, method: str, request: dict[str, Any]) -> Any:
        try:
            self._connection.request("POST", f"/v3/{method}", json.dumps(request))
            response = self._connection.getresponse()
            body = response.read()
            if response.status != http.HTTPStatus.OK:
                raise http.client.HTTPException(body)
        except UNANSWERED:
            self._connection.close()
            raise
        return json.loads(body)
