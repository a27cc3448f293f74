"""A network namespace for each machine, all routed through this process's own.

The operator and the recorder stay in the middle, where no cut and no bad condition reaches them.
"""

import contextlib
import ipaddress
import itertools
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from promises.cluster import Node
from promises.lab.conditions import PERFECT, Conditions
from promises.lab.tools import ip, nft

HUB = ipaddress.IPv4Address("198.18.0.1")  # In the range kept for test networks (RFC 2544).
JUMBO_FRAMES = "mtu 9000"
# Linux would otherwise pass up to 64 kB on as one packet, to be lost or delayed as one.
SINGLE_FRAMES = "mtu 1500 gso_max_segs 1"

BY_UDP = "bytes fed to hosts in datagrams"
BY_TCP = "bytes fed to hosts over TCP"
LOST = "packets lost"
BLOCKED = "datagrams blocked"
# The name of each figure's counter, and which of its two numbers is meant.
COUNTERS = {
    BY_UDP: ("by_udp", "bytes"),
    BY_TCP: ("by_tcp", "bytes"),
    LOST: ("lost", "packets"),
    BLOCKED: ("blocked", "packets"),
}

Link = tuple[Node, Node]


def address(number: int) -> str:
    return str(HUB + 1 + number)


def _addresses(nodes: list[Node], *roles: str) -> str:
    return f"{{ {', '.join(node.address for node in nodes if node.role in roles)} }}"


def _both_ways(links: list[Link]) -> str:
    ways = (way for link in links for way in itertools.permutations(link))
    return f"{{ {', '.join(f'{a.address} . {b.address}' for a, b in ways)} }}"


def _inside(machine: str) -> tuple[str, ...]:
    return "nsenter", f"--net=/run/netns/{machine}"


class Network:
    def __init__(self, nodes: list[Node], conditions: Conditions, scratch: Path) -> None:
        self._chain_numbers = itertools.count()
        self._frames = JUMBO_FRAMES if conditions == PERFECT else SINGLE_FRAMES
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        ip(f"link set lo up\naddress add {HUB}/32 dev lo")
        for machine in dict.fromkeys(node.address for node in nodes):
            self.attach(machine)
        counters = "\n".join(f"add counter ip lab {name}" for name, _ in COUNTERS.values())
        parents, hosts = _addresses(nodes, "tower", "host"), _addresses(nodes, "host")
        feed = f'oifname != "detour*" ip saddr {parents} ip daddr {hosts}'
        nft(
            f"""add table ip lab
                {counters}
                add chain ip lab arriving {{ type filter hook prerouting priority 0; }}
                add chain ip lab leaving {{ type filter hook forward priority 1; }}
                add rule ip lab leaving {feed} meta l4proto udp counter name by_udp
                add rule ip lab leaving {feed} meta l4proto tcp counter name by_tcp"""
        )
        if conditions != PERFECT:
            conditions.impose(scratch, hosts)

    @staticmethod
    def inside(node: Node) -> tuple[str, ...]:
        """The prefix of a command that is to run on the node's network."""
        return _inside(node.address)

    def dropping(self, routes: list[tuple[Node, Node]]) -> contextlib.AbstractContextManager[None]:
        """Silently drops every packet, of any protocol, from the first of a pair to the second."""
        pairs = ", ".join({f"{sender.address} . {other.address}" for sender, other in routes})
        return self._filtering([f"ip saddr . ip daddr {{ {pairs} }} drop"])

    def parting(self, near: list[Node], far: list[Node]) -> contextlib.AbstractContextManager[None]:
        """The same between two sides, both ways. Their pairs would be too many for one rule."""
        sides = [", ".join({node.address for node in side}) for side in (near, far)]
        ways = itertools.permutations(sides)
        return self._filtering([f"ip saddr {{ {a} }} ip daddr {{ {b} }} drop" for a, b in ways])

    def cutting_links(self) -> contextlib.AbstractContextManager[None]:
        """The same for each link, both ways, from its `cut` until its `heal`."""
        nft("add set ip lab cut_links { type ipv4_addr . ipv4_addr; }")
        return self._filtering(["ip saddr . ip daddr @cut_links drop"])

    def cut(self, links: list[Link]) -> None:
        nft(f"add element ip lab cut_links {_both_ways(links)}")

    def heal(self, links: list[Link]) -> None:
        nft(f"delete element ip lab cut_links {_both_ways(links)}")

    def blocking_udp(self, node: Node) -> contextlib.AbstractContextManager[None]:
        ends = (f"ip {end} {node.address}" for end in ("saddr", "daddr"))
        return self._filtering(
            [f"{end} meta l4proto udp counter name blocked drop" for end in ends]
        )

    def figures(self) -> dict[str, int]:
        listing = json.loads(subprocess.check_output(["nft", "--json", "list", "counters"]))
        counters = [item["counter"] for item in listing["nftables"] if "counter" in item]
        by_name = {counter["name"]: counter for counter in counters}
        return {figure: by_name[name][unit] for figure, (name, unit) in COUNTERS.items()}

    @contextlib.contextmanager
    def _filtering(self, rules: list[str]) -> Iterator[None]:
        chain = f"ip lab filter{next(self._chain_numbers)}"
        opening = f"add chain {chain} {{ type filter hook prerouting priority -1; }}"
        nft("\n".join([opening, *(f"add rule {chain} {rule}" for rule in rules)]))
        yield
        nft(f"flush chain {chain}\ndelete chain {chain}")

    def attach(self, machine: str) -> None:
        """Its address also names its namespace and its link."""
        frames = self._frames
        ip(
            f"""netns add {machine}
                link add name {machine} {frames} type veth peer name hub {frames} netns {machine}
                link set dev {machine} up
                route add {machine}/32 dev {machine}"""
        )
        ip(
            f"""link set lo up
                address add {machine}/32 dev hub
                link set dev hub up
                route add default via {HUB} dev hub onlink""",
            _inside(machine),
        )
