"""A host that gets SIGTERM keeps what it has sealed."""

import signal

from cases.harness.case import CONTROL, conclude, enter_namespaces
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import rows, summary
from cases.marks import fault_case

HOSTS = 8


@fault_case("V1")
def test_a_goodbye_after_a_pause_loses_no_sealed_report():
    """Hosts stand still for 4 s, and are then restarted as a service manager does it: SIGTERM and
    SIGCONT. They are back on their own sound disks, so nothing may be unreported. Each is one try.

    With --control, they get SIGTERM a second after they woke.
    """
    enter_namespaces()
    cluster = small_cluster(HOSTS, FORTY_PHONES).start().serving()
    hosts = [f"host-{number + 1}" for number in range(HOSTS)]
    run = cluster.run("run", "--segments=12", "--wait=6").on_air()
    run.at(3.1)
    cluster.signal(signal.SIGSTOP, *hosts)
    if CONTROL:
        run.at(6.6)
        cluster.signal(signal.SIGCONT, *hosts)
    for number, host in enumerate(hosts):
        run.at(7.6 + number * 0.15)
        cluster.nodes[host].terminate()
        cluster.signal(signal.SIGCONT, host)
    for host in hosts:
        cluster.nodes.pop(host).wait(20)
    cluster.start(*hosts)
    verdict = run.result()
    found = {(row.phone % HOSTS + 1, row.segment) for row in rows(run.out)}
    lost = [(h + 1, s) for h in range(HOSTS) for s in range(12) if (h + 1, s) not in found]
    conclude(not verdict["unreported"], f"{summary(verdict)}; lost (host, segment): {lost}")
