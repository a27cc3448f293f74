"""A run that keeps two members down is interrupted. The next run must lift its faults."""

import signal

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import STORES, TWO_GROUPS, small_cluster
from bugs.harness.commands import faults

cluster = small_cluster(1, TWO_GROUPS, place=lambda name: "127.104.0.6").start().serving()
struck = faults(*((1, "pause", name, 600) for name in STORES[: 1 if CONTROL else 2]))
first = cluster.run("first", "--segments=600", "--wait=5", struck).on_air()
first.at(3)
first.process.send_signal(signal.SIGINT)
need(first.finish(30).status == 1, f"the first run did not end: {first.verdict}")
second = cluster.run("second", "--wait=20").finish(50)
conclude(second.status == 0, f"the next run: {second.verdict}")
