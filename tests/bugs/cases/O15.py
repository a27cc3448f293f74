"""One flipped bit on one collector's disk must not make all three erase a run that the cluster
lists.

With --control, collector-1 is restarted with no bit flipped.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.commands import call, run_id


def trial(cluster):
    cluster.start().serving()
    for name in ("earlier-1", "earlier-2", "earlier-3", "earlier-4", "match"):
        need(cluster.run(name, "--segments=1").finish().json.get("unreported") == 0, "a run failed")
    whole = call("export", "match").stdout

    cluster.stop("collector-1")
    file = cluster.data("collector-1") / "expired-runs"
    if not CONTROL:
        content = bytearray(file.read_bytes())
        content[-10] ^= 1
        file.write_bytes(content)
    cluster.start("collector-1")
    time.sleep(2)

    run = run_id("match")
    need(run in cluster.runs(), "the run is not listed")
    fetched = cluster.fetch("again", "--run", run, "--wait=4")
    lost = fetched.json.get("unreported")
    need(lost is not None, fetched.said)
    return (
        call("export", "again").stdout == whole,
        f"listed, and fetched as {fetched.verdict}: {lost} of 40 outcomes are gone",
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
