"""One tower is down while all other nodes lose their disks in mid-run, so it alone knows a run that
is still under way. The next run has a lower serial, since its operator's clock is an hour behind.
The store restarts, the tower returns, and then a host restarts. The new run must keep the air.

With --control, the clocks agree.
"""

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, STORES, small_cluster
from bugs.harness.commands import run_id
from bugs.harness.shim import shim

LONG = "--segments=2000"


def times_said(name, words):
    return cluster.log(name).count(words)


def start_and_await(name, words):
    before = times_said(name, words)
    cluster.start(name)
    need(wait_for(lambda: times_said(name, words) > before, 60), f"{name} never said '{words}'")


cluster = small_cluster(2, FOUR_PHONES).start().serving()
others = [name for name in cluster.names if name != "tower-2"]
lost = cluster.run("lost", LONG, prefix=shim(CLOCK_SHIFT_S=0 if CONTROL else 3600)).on_air()
lost.at(2)
lost.kill()
cluster.kill()
cluster.wipe(*others)
run = cluster.start(*others).serving().run("match", LONG).on_air()
cluster.kill(*STORES)
cluster.start(*STORES).serving()
start_and_await("tower-2", "the run time is")
cluster.kill("host-1")
start_and_await("host-1", "is the cluster's run")
ended = wait_for(lambda: "has taken the air" in run.said, 10)
taken = run_id("lost") in cluster.log("tower-1").rpartition(run_id("match"))[2]
conclude(not ended and not taken, f"the new run ended: {ended}; tower-1 took the lost one: {taken}")
