"""From 1 s into a run, all that goes to the operator takes 0.7 s longer, as when its link fills.
No node is struck. A run on air does not need the operator, so nothing may be `in_doubt`.

With --control, nothing is delayed.
"""

import subprocess

from bugs.harness.case import CONTROL, TMP, conclude
from bugs.harness.lab import LabCluster
from bugs.harness.processes import start
from promises.lab.network import HUB, Network
from promises.lab.tools import compile_c


def prepare_delay(node, line):
    """What is routed to the device `slow` leaves the machine 0.7 s later."""
    steps = f"""ip tuntap add dev slow mode tun
        ip link set slow mtu 9000 txqueuelen 30000 up
        cd /proc/sys/net/ipv4
        echo 1 | tee ip_forward > conf/all/accept_local
        echo 0 | tee conf/all/rp_filter > conf/slow/rp_filter
        ip route add default via {HUB} dev hub onlink table 5
        ip rule add iif slow table 5"""
    subprocess.run([*Network.inside(node), "sh", "-ec", steps], check=True)
    start([*Network.inside(node), line, "slow", "700000"], TMP / f"{node.name}.line")


cluster = LabCluster(2).start()
nodes = cluster.lab.cluster.with_role("tower") + cluster.lab.cluster.with_role("host")
line = compile_c("delay_line", TMP)
for node in nodes:
    prepare_delay(node, line)
run = cluster.air("run", "--segments=6")
run.at(1)
for node in [] if CONTROL else nodes:
    route = f"ip route add {HUB}/32 dev slow"
    subprocess.run([*Network.inside(node), *route.split()], check=True)
verdict = run.result()
cluster.tell("run", verdict)
conclude(
    not verdict["causes"].get("in_doubt"),
    f"{verdict['verdict']}; present {verdict['causes']}; {verdict['reasons'][-1:]}",
)
