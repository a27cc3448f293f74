"""Lasting delays in the lab."""

import functools
import subprocess

from cases.harness.case import TMP
from cases.harness.processes import start
from promises.lab.network import HUB, Network
from promises.lab.tools import compile_c


@functools.cache
def _line():
    return compile_c("delay_line", TMP)


def _shell(steps, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", steps], check=True)


class SlowUplink:
    """For all that leaves a node's machine."""

    def __init__(self, node, microseconds):
        self._inside = Network.inside(node)
        steps = f"""ip tuntap add dev slow mode tun
            ip link set slow txqueuelen 30000 up
            cd /proc/sys/net/ipv4
            echo 1 | tee ip_forward > conf/all/accept_local
            echo 0 | tee conf/all/rp_filter > conf/slow/rp_filter
            ip route add default via {HUB} dev hub onlink table 5
            ip rule add iif slow table 5"""
        _shell(steps, self._inside)
        start([*self._inside, _line(), "slow", str(microseconds)], TMP / f"{node.name}.line")

    def begin(self, to="198.18.0.0/24"):
        _shell(f"ip route add {to} dev slow", self._inside)


class SlowWay:
    """For all that goes to some addresses."""

    def __init__(self, addresses, microseconds):
        self._addresses = addresses
        _shell(
            """ip tuntap add dev slow mode tun
            ip link set slow txqueuelen 30000 up
            cd /proc/sys/net/ipv4
            echo 1 > conf/all/accept_local
            echo 0 | tee conf/all/rp_filter > conf/slow/rp_filter
            ip route add default dev slow table 5"""
        )
        for device in ["slow", *addresses]:
            _shell(f"ip rule add pref 1 iif {device} table main")
        start([_line(), "slow", str(microseconds)], TMP / "line.log")

    def begin(self):
        for address in self._addresses:
            _shell(f"ip rule add pref 2 to {address} table 5")
