"""Nodes whose names have only an IPv6 address must listen there.

With --control, the name has an IPv4 address.
"""

import subprocess

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces
from bugs.harness.cluster import FORTY_PHONES, small_cluster

enter_namespaces()


def trial():
    address = "10.9.0.1" if CONTROL else "fd00::1"
    names = TMP / "hosts"
    names.write_text(f"127.0.0.1 localhost\n{address} box\n")
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
    subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
    cluster = small_cluster(2, FORTY_PHONES, place=lambda name: "box").start()
    run = cluster.run("match", "--segments=3", "--wait=20").finish()
    return run.status == 0, f"box is {address}: status {run.status}, {run.verdict[:90]}"


conclude(*trial())
