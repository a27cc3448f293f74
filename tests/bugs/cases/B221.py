"""All that goes to a machine with a tower and a host takes 0.9 s longer from 1 s on. The machine is
then frozen with its clock for 0.4 s, which is a leap of all other clocks. With 0.2 s to decode, all
that it plays from then on is late, as the operator's readings show. None of it may be on time.

With --control, the tower is on another machine.
"""

import subprocess

from bugs.harness.case import CONTROL, TMP, conclude
from bugs.harness.commands import rows
from bugs.harness.lab import LabCluster
from bugs.harness.processes import start
from bugs.harness.shim import OwnClock
from promises.lab.tools import compile_c

MACHINE = ["host-1"] if CONTROL else ["host-1", "tower-1"]


def shell(steps):
    subprocess.run(["sh", "-ec", steps], check=True)


cluster = LabCluster(1)
clock = OwnClock()
for name, node in cluster.lab.nodes.items():
    if name not in MACHINE:
        node._command = [*clock.prefix, *node._command]
own = [cluster.lab.nodes[name].node.address for name in MACHINE]
shell(
    """ip tuntap add dev slow mode tun
    ip link set slow txqueuelen 30000 up
    cd /proc/sys/net/ipv4
    echo 1 > conf/all/accept_local
    echo 0 | tee conf/all/rp_filter > conf/slow/rp_filter
    ip route add default dev slow table 5"""
)
for device in ["slow", *own]:
    shell(f"ip rule add pref 1 iif {device} table main")
start([compile_c("delay_line", TMP), "slow", "900000"], TMP / "line.log")

options = "--segments=10", "--set=plan_ahead=10", "--set=spread_ms=0", "--set=deadline_ms=200"
run = cluster.start().air("run", *options, prefix=clock.prefix)
run.at(1)
for address in own:
    shell(f"ip rule add pref 2 to {address} table 5")
run.at(3.5)
clock.put_forward(0.4)
verdict = run.result()
cluster.tell("run", verdict)
late = sorted({row.segment for row in rows("run") if row.layer and not row.absent} & {*range(4, 9)})
conclude(not late, f"{verdict['verdict']}; late and yet on time: segments {late}")
