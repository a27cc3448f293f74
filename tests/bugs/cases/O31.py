"""cluster.toml says that a tower may be moved to another address. Both towers, which `init` knew by
the name of their machine, are moved. The cluster must serve a run.

With --control, they stay.
"""

from bugs.harness.case import CONTROL, conclude, enter_namespaces, need
from bugs.harness.cluster import FORTY_PHONES, TOWERS, small_cluster


def trial(cluster):
    file = cluster.path / "cluster.toml"
    need("You may move a tower" in file.read_text(), "the file no longer allows it")
    if not CONTROL:
        file.write_text(file.read_text().replace('"localhost"', '"127.0.0.3"'))
    run = cluster.start().serving().run("run", "--segments=1", "--wait=10").finish()
    return run.status == 0, f"status {run.status}: {run.verdict}"


def place(name):
    return "localhost" if name in TOWERS else "127.0.0.2"


enter_namespaces()
conclude(*trial(small_cluster(1, FORTY_PHONES, place=place)))
