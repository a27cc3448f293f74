"""After a tower has moved, `run` must name the nodes that still have its old address. Once those
have restarted, the tower must be a true spare.
"""

from bugs.harness.case import conclude, enter_namespaces
from bugs.harness.cluster import FOUR_PHONES, small_cluster

HOSTS = ("host-1", "host-2")


def place(name):
    return "localhost" if name == "tower-1" else "127.0.0.2"


def trial(cluster):
    cluster.start().serving().stop("tower-1")
    file = cluster.path / "cluster.toml"
    file.write_text(file.read_text().replace('"localhost"', '"127.0.0.3"'))
    cluster.start("tower-1")
    stale = cluster.run("stale", "--segments=1")
    if not stale.refused() or "cluster.toml" not in stale.verdict:
        return False, f"with the old address on the hosts: {stale.verdict}"
    cluster.stop(*HOSTS, "tower-2")
    fresh = cluster.start(*HOSTS).run("fresh", "--segments=1")
    return fresh.goes_on_air(), f"{stale.verdict}. Then, on the moved tower alone: {fresh.said}"


enter_namespaces()
conclude(*trial(small_cluster(2, FOUR_PHONES, place=place)))
