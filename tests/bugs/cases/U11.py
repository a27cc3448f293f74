"""A fetched run must not say that no node restarted when one did. It may say that it is unknown."""

from bugs.harness.case import EXAMPLES, finish
from bugs.harness.cluster import small_cluster
from bugs.harness.commands import call, faults

cluster = small_cluster(2, EXAMPLES / "same-average.toml").start()
options = ["--phones", 40, "--segments", 10, "--wait", 40, faults((3, "kill", "host-1", 1))]
first = cluster.run("first", *options).result()
fetched = cluster.fetch("fetched").json
text = call("report", "fetched").stdout
assert first["node_restarts"] >= 1
finish(
    int(fetched.get("node_restarts") == 0 or "0 nodes" in text),
    (
        f"node restarts: {first['node_restarts']} in the run, {fetched.get('node_restarts')} once"
        " fetched"
    ),
)
