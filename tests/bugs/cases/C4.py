"""A host dies while `run` waits for a spare collector, and comes back on its own disk. Its gap must
be `down`.
"""

import time

from bugs.harness.case import BUG, CROWD, RIGHT, TMP, UNSURE, finish
from bugs.harness.cluster import bare_cluster
from bugs.harness.runs import verdict_of


def rehearse(folder, before_air):
    cluster = bare_cluster(2, home=folder)
    time.sleep(2)
    cluster.kill("collector-3")
    run = cluster.run("run", "--segments=10", "--receivers-per-host=2", "--wait=12", scenario=CROWD)
    # All but the spare are ready within a second. `run` then waits 5 s for it.
    time.sleep(3)
    if before_air:
        cluster.kill("host-2")
        # A `run` that waits for the host is right too.
        limit = time.monotonic() + 6
        while "On air." not in run.said and time.monotonic() < limit:
            time.sleep(0.005)
        time.sleep(3)
    else:
        run.on_air()
        cluster.kill("host-2")
        run.at(3)
    cluster.start("host-2")
    if run.process.wait(90) == 4:
        finish(RIGHT, "run refused to start without the host")
    verdict = verdict_of(run.out, "--cluster", cluster.path, "--wait=5")
    cluster.kill()
    return (
        verdict,
        f"{verdict['verdict']}, {verdict['unreported']} unreported, absent {verdict['absences']}",
    )


(control, first), (struck, second) = rehearse(TMP / "a", False), rehearse(TMP / "b", True)
finish(
    UNSURE if control["unreported"] else BUG if struck["unreported"] else RIGHT,
    f"killed on air: {first}. Killed during the wait: {second}",
)
