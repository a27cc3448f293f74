"""Callers without keys leave the store to its operator."""

import socket
import time

from cases.harness.case import CONTROL, conclude
from cases.harness.cluster import FOUR_PHONES, STORES, small_cluster
from cases.marks import fault_case


@fault_case("V310", cores=1)
def test_silent_connections_do_not_shut_the_operator_out_of_the_store():
    """They go to etcd's port for clients. With --control, there are none."""
    cluster = small_cluster(1, FOUR_PHONES).start(prefix=["prlimit", "--nofile=400"]).serving()
    held = []
    for member in () if CONTROL else STORES:
        node = cluster.places[member]
        for _ in range(300):
            held.append(socket.socket())
            held[-1].setblocking(False)
            held[-1].connect_ex((node.address, node.etcd_port))
            time.sleep(0.003)
    listing = cluster.launch("report", "--list", "--wait=5").finish()
    conclude(listing.status == 0, f"--list exits {listing.status}: {listing.said}")
