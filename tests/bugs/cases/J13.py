"""Both towers are lost on air, with their disks, and every host reports. A write-off must let the
cluster forget the run, as it does when a host owes reports.
"""

import time

from bugs.harness.case import conclude, need
from bugs.harness.cluster import FOUR_PHONES, TOWERS, small_cluster
from bugs.harness.commands import run_id


def trial(cluster):
    run = cluster.start().serving().run("match", "--segments=8").on_air()
    cluster.kill(*TOWERS)
    run.kill()
    time.sleep(12)
    fetched = cluster.fetch("match", "--wait=5", "--write-off=host-1")
    need(cluster.runs()[run_id("match")]["collected"], f"not collected: {fetched.said}")
    cluster.wipe(*TOWERS)
    cluster.start()
    for later in range(4):
        cluster.run(f"later-{later}", "--segments=1", "--set=segment_ms=250").result()
    listed = run_id("match") in cluster.runs()
    return not listed, f"listed after four more runs: {listed}"


conclude(*trial(small_cluster(1, FOUR_PHONES)))
