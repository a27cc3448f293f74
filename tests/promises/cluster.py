"""The directory that `layercast init` writes."""

import re
import ssl
import tomllib
from dataclasses import dataclass
from pathlib import Path

from promises.faults import role_of
from promises.schema import REPOSITORY

ROLES = ("store", "tower", "host", "collector")


def _stated(file: str, name: str) -> str:
    return str(re.findall(rf"{name} ([\d.]+)", (REPOSITORY / file).read_text())[0])


# Nodes take links only from their own release, which src/cluster/net/release.h names so.
VERSION = "{}+{}.{}.{}".format(
    _stated("CMakeLists.txt", "layercast VERSION"),
    _stated("src/core/scenario/settings_format.h", "kSettingsFormat ="),
    _stated("src/core/coding/versions.h", "kCodingVersion ="),
    _stated("src/results/format/versions.h", "kReportFormat ="),
)


@dataclass(frozen=True)
class Node:
    name: str
    address: str
    port: int

    @property
    def role(self) -> str:
        return role_of(self.name)

    @property
    def metrics_port(self) -> int:
        return self.port + 2

    @property
    def etcd_port(self) -> int:
        return self.port + 3

    @property
    def etcd_peer_port(self) -> int:
        return self.port + 4


class Cluster:
    def __init__(self, path: Path) -> None:
        self.path = path
        layout = tomllib.loads((path / "cluster.toml").read_text())
        # A host of a pool has no address, and is taken to have a machine of its own.
        self.nodes = [
            Node(f"{role}-{number}", entry.get("address", f"{role}-{number}"), entry["port"])
            for role in ROLES
            for number, entry in enumerate(layout[f"{role}s"], start=1)
        ]

    def with_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def tls(self, keys_from: "Cluster | None" = None, owner: str = "operator") -> ssl.SSLContext:
        """Trusts this cluster, and shows that owner's keys: its own, or another cluster's."""
        keys = (keys_from or self).path / "keys" / owner
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(self.path / "authority.pem")
        context.load_cert_chain(keys / "certificate.pem", keys / "private-key.pem")
        context.set_alpn_protocols([f"layercast/{VERSION}", "http/1.1"])
        return context
