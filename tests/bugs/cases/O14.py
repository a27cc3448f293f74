"""An operator that was stopped, as by Ctrl-Z, must not blame the nodes for it.

With --control, it is not stopped.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster


def trial(cluster):
    cluster.start().serving()
    run = cluster.run("match", "--segments=8", "--wait=5").on_air()
    if not CONTROL:
        time.sleep(2)
        run.process.send_signal(signal.SIGSTOP)
        time.sleep(16)
        run.process.send_signal(signal.SIGCONT)
    need(run.finish().status in (0, 1), run.said)
    fetched = cluster.fetch("match")
    need(fetched.json.get("unreported") == 0, "the collectors lack some of it")
    events, lacking = len(fetched.json["events"]), run.json["unreported"]
    return (
        events == 0 and lacking == 0,
        (
            f"with no fault on any node, `run` said {run.verdict}, with {lacking} of 320 outcomes"
            f" unreported; the directory keeps {events} events"
        ),
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
