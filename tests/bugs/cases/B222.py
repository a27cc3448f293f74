"""As C35, with a deadline of 40 ms: from 1 s on, all that one host sends takes 70 ms longer. It
gets every slot in time and decodes in time, so nothing may be `in_doubt`.

With --long, the delay is 0.7 s. With --control, nothing is delayed.
"""

import subprocess
import sys

from bugs.harness.case import CONTROL, TMP, conclude
from bugs.harness.lab import LabCluster
from bugs.harness.processes import start
from promises.lab.network import HUB, Network
from promises.lab.tools import compile_c

DELAY_US = 700_000 if "--long" in sys.argv else 70_000


def prepare_delay(node, line):
    """What is routed to the device `slow` leaves the machine that much later."""
    steps = f"""ip tuntap add dev slow mode tun
        ip link set slow mtu 9000 txqueuelen 30000 up
        cd /proc/sys/net/ipv4
        echo 1 | tee ip_forward > conf/all/accept_local
        echo 0 | tee conf/all/rp_filter > conf/slow/rp_filter
        ip route add default via {HUB} dev hub onlink table 5
        ip rule add iif slow table 5"""
    subprocess.run([*Network.inside(node), "sh", "-ec", steps], check=True)
    start([*Network.inside(node), line, "slow", str(DELAY_US)], TMP / f"{node.name}.line")


cluster = LabCluster(2).start()
host = cluster.lab.nodes["host-1"].node
prepare_delay(host, compile_c("delay_line", TMP))
run = cluster.air("run", "--segments=6", "--set=spread_ms=0", "--set=deadline_ms=40", "--phones=40")
run.at(1)
if not CONTROL:
    route = "ip route add 198.18.0.0/24 dev slow"
    subprocess.run([*Network.inside(host), *route.split()], check=True)
verdict = run.result()
cluster.tell("run", verdict)
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
