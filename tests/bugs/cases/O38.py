"""host-2 is killed in the first segment of a run, which is `kept`. Later it gets an empty disk, and
the cluster is switched off and on twice. A fetch must leave the run's directory `kept`.

With --control, the cluster is switched off and on only once. --old=PROGRAM makes the run with that
release instead, such as 0.3.0, and upgrades with every disk as it was.
"""

import sys
import time

from bugs.harness.case import CONTROL, PROGRAM, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, TOWERS, small_cluster
from bugs.harness.commands import faults

OLD = next((word[6:] for word in sys.argv if word.startswith("--old=")), None)


def reboot(cluster):
    """After a real one, the towers' saved clocks are void too."""
    cluster.stop()
    for name in TOWERS:
        (cluster.data(name) / "run.clock").unlink(missing_ok=True)
    cluster.start().serving()
    time.sleep(2)


def trial(cluster):
    cluster.program = OLD or PROGRAM
    run = cluster.start().run("run", "--segments=5", faults((0.3, "kill", "host-2", 1)))
    need(run.result()["verdict"] == "kept", "the run was not kept")
    cluster.program = PROGRAM
    if not OLD:
        cluster.stop("host-2")
        cluster.wipe("host-2")
    for _ in range(1 if CONTROL else 2):
        reboot(cluster)
    after = cluster.fetch(TMP / "run", "--wait=1")
    return after.status == 0, f"kept, and now {after.verdict} {after.json['reasons']}"


conclude(*trial(small_cluster(2, FORTY_PHONES)))
