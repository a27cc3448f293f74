"""A network namespace for each node, all routed through this process's own.

The operator and the recorder stay in the middle, where no cut reaches them.
"""

import contextlib
import ipaddress
import itertools
import subprocess
from collections.abc import Iterator
from pathlib import Path

from promises.cluster import Node

HUB = ipaddress.IPv4Address("198.18.0.1")  # In the range kept for test networks (RFC 2544).
MTU = 9000


def address(number: int) -> str:
    return str(HUB + 1 + number)


def _run(command: list[str], script: str) -> None:
    subprocess.run(command, input=script, text=True, check=True)


class Network:
    def __init__(self, nodes: list[Node]) -> None:
        self._cut_numbers = itertools.count()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _run(["ip", "-batch", "-"], f"link set lo up\naddress add {HUB}/32 dev lo")
        for node in nodes:
            self._attach(node)

    @staticmethod
    def inside(node: Node) -> list[str]:
        """The prefix of a command that is to run on the node's network."""
        return ["nsenter", f"--net=/run/netns/{node.name}"]

    @contextlib.contextmanager
    def dropping(self, routes: list[tuple[Node, Node]]) -> Iterator[None]:
        """Silently drops every packet from the first of a pair to the second."""
        table = f"ip cut{next(self._cut_numbers)}"
        pairs = ", ".join(f"{sender.address} . {other.address}" for sender, other in routes)
        _run(
            ["nft", "-f", "-"],
            f"""add table {table}
                add chain {table} cut {{ type filter hook forward priority 0; }}
                add rule {table} cut ip saddr . ip daddr {{ {pairs} }} drop""",
        )
        yield
        _run(["nft", "-f", "-"], f"delete table {table}")

    def _attach(self, node: Node) -> None:
        name = node.name
        _run(
            ["ip", "-batch", "-"],
            f"""netns add {name}
                link add name {name} mtu {MTU} type veth peer name hub mtu {MTU} netns {name}
                link set dev {name} up
                route add {node.address}/32 dev {name}""",
        )
        _run(
            [*self.inside(node), "ip", "-batch", "-"],
            f"""link set lo up
                address add {node.address}/32 dev hub
                link set dev hub up
                route add default via {HUB} dev hub onlink""",
        )
