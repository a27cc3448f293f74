"""A host that comes back on its own disk must prove its gap `down`, also after the cluster was
switched off.

With --control, the other nodes keep running.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster


def trial(cluster):
    cluster.start().serving()
    match = cluster.run("match", "--segments=6", "--wait=5").on_air()
    time.sleep(4)
    cluster.kill("host-2")
    need(match.finish().verdict == "incomplete", f"the run was {match.verdict}")
    if not CONTROL:
        cluster.stop()
    cluster.start().serving()
    fetched = cluster.fetch("match", "--wait=15")
    lacking = fetched.json.get("unreported")
    need(lacking is not None, fetched.said)
    return (
        lacking == 0,
        (
            f"host-2 is back on its own disk: {fetched.verdict}, with {lacking} of 240 outcomes"
            " unreported"
        ),
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
