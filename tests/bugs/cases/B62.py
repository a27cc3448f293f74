"""A cluster on two machines, with a tower on each, loses the smaller machine for 4 s. That is one
fault, so nothing may be in doubt.

With --control, collector-2 has a machine of its own.
"""

from bugs.harness.case import CONTROL, conclude, enter_namespaces
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import summary

SMALLER = ("tower-2", "collector-3", "store-3", "host-2")


def place(name):
    if CONTROL and name == "collector-2":
        return "127.106.0.3"
    return "127.106.0.2" if name in SMALLER else "127.106.0.1"


enter_namespaces()
cluster = small_cluster(2, FORTY_PHONES, supervised=False, place=place).start().serving()
run = cluster.run("run", "--segments=12").on_air()
run.at(4)
cluster.kill(*SMALLER)
run.at(8)
cluster.start(*SMALLER)
verdict = run.result()
print(*verdict["reasons"][-1:])
conclude(verdict["verdict"] == "kept" and not verdict["causes"].get("in_doubt"), summary(verdict))
