"""A host's or collector's keys must not open the store, although a tower's machine has its name."""

from bugs.harness.case import conclude, enter_namespaces
from bugs.harness.cluster import STORES, Cluster
from bugs.harness.keys import granted_to

MACHINES = {"tower-1": "host-1", "tower-2": "collector-1"}

enter_namespaces()
cluster = Cluster(1, place=lambda name: MACHINES.get(name, "127.0.0.1")).start(*STORES).serving()
granted = {owner: granted_to(cluster, owner) for owner in MACHINES.values()}
towers_pass = all(granted_to(cluster, tower) for tower in MACHINES)
conclude(towers_pass and not any(granted.values()), f"{granted}; towers pass: {towers_pass}")
