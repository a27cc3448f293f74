"""A lasting delay on the way to some addresses of the lab."""

import subprocess

from cases.harness.case import TMP
from cases.harness.processes import start
from promises.lab.tools import compile_c


def _shell(steps):
    subprocess.run(["sh", "-ec", steps], check=True)


class SlowWay:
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
        start([compile_c("delay_line", TMP), "slow", str(microseconds)], TMP / "line.log")

    def begin(self):
        for address in self._addresses:
            _shell(f"ip rule add pref 2 to {address} table 5")
