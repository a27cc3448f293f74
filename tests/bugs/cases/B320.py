"""A tower's machine freezes with its clock for 13 s. Late in that time the hosts' machine freezes
for 2 s, by itself. The hosts may not be absent from what they had played with the other tower.
One receiver then aborts, which costs under 1%, so the run is `kept`.

With --early, all receivers also abort twice between the freezes, so it is `broken`.
With --control, the tower's clock goes on while it is stopped.
"""

import signal
import sys
import time

from bugs.harness.case import CONTROL, DATA, TMP, conclude, enter_namespaces, need
from bugs.harness.cluster import Cluster
from bugs.harness.commands import rows
from bugs.harness.processes import family, send, words_of
from bugs.harness.shim import OwnClock, shim

HOSTS = ("host-1", "host-2", "host-3")


def own_clock(name):
    clock = OwnClock()
    clock.prefix = shim(CLOCK_OFFSET=(TMP / "clock-offset").rename(TMP / name))
    clock.put_forward(20)
    return clock


def freeze(*names):
    cluster.signal(signal.SIGSTOP, *names)
    return time.monotonic()


def thaw(clock, since, *names):
    if clock:
        clock.put_forward(since - time.monotonic())
    cluster.signal(signal.SIGCONT, *names)


def receivers_of(host):
    pids = family(cluster.nodes[host].pid)
    return [pid for pid in pids if "receiver" in "".join(words_of(pid)[:1])]


def abort(pids):
    send(pids, signal.SIGABRT)


enter_namespaces()
towers, hosts = own_clock("towers-clock"), own_clock("hosts-clock")
prefixes = {"tower-1": towers.prefix} | dict.fromkeys(HOSTS, hosts.prefix)
cluster = Cluster(
    len(HOSTS), DATA / "one-group.toml", supervised=False, prefix=lambda n: prefixes.get(n, ())
)
cluster.start().serving()
run = cluster.run("run", "--segments=21", "--wait=10", "--receivers-per-host=4").on_air()
run.at(2.3)
tower_froze = freeze("tower-1")
for second in (5, 7) if "--early" in sys.argv else ():
    run.at(second)
    abort([pid for host in HOSTS for pid in receivers_of(host)])
run.at(12)
hosts_froze = freeze(*HOSTS)
run.at(14)
thaw(hosts, hosts_froze, *HOSTS)
run.at(15.3)
thaw(None if CONTROL else towers, tower_froze, "tower-1")
run.at(17.5)
abort(receivers_of("host-1")[-1:])
verdict = run.result()
outcomes = list(rows("run"))
need(outcomes, "there are no outcomes")
absent = {}
for row in outcomes:
    if row.absent:
        absent.setdefault(HOSTS[row.phone % len(HOSTS)], set()).add(row.segment)
conclude(
    verdict["verdict"] == ("broken" if "--early" in sys.argv else "kept")
    and all(min(segments) >= 8 for segments in absent.values()),
    f"{verdict['verdict']}; absent: { {host: sorted(found) for host, found in absent.items()} }",
)
