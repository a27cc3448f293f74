"""A host that lost power was down, also if its first try to start again fails.

Its port is taken for half a second at that time. With --control, it is free.
"""

import contextlib
import socket
import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster


def trial(cluster):
    cluster.start().serving()
    run = cluster.run("match", "--segments=14", "--wait=10").on_air()
    time.sleep(3.5)
    cluster.kill("host-1")
    time.sleep(4)
    with contextlib.ExitStack() as held:
        if not CONTROL:
            held.enter_context(
                socket.create_server(
                    (cluster.places["host-1"].address, cluster.places["host-1"].port)
                )
            )
        cluster.start("host-1")
        time.sleep(0.5)
    need(run.finish().status in (0, 1), run.said)
    need(run.json["unreported"] == 0, "outcomes are unreported")
    failed, down = run.json["causes"].get("failed", 0), run.json["absences"].get("down", 0)
    return failed == 0, f"{run.verdict}: {down} outcomes are down, and {failed} are failed"


conclude(*trial(small_cluster(2, FORTY_PHONES)))
