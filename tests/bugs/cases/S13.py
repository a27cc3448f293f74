"""After four runs, a fifth is started from a machine whose clock is an hour behind.

It is the latest run and the last one collected, so the cluster must keep it.
"""

from bugs.harness.case import TMP, conclude, need
from bugs.harness.cluster import TWO_GROUPS, small_cluster
from bugs.harness.shim import shim


def trial(cluster):
    cluster.start()
    cluster.serving()
    for number in range(1, 6):
        clock = shim(CLOCK_SHIFT_S=-3600) if number == 5 else ()
        run = cluster.run(f"run-{number}", "--segments=1", f"--set=name=run {number}", prefix=clock)
        need(run.finish(30).status == 0, "a run was not kept")
    listed = [run["name"] for run in cluster.runs().values()]
    latest = cluster.launch("report", TMP / "latest").finish(40).json.get("name")
    return latest == "run 5", f"the cluster lists {listed}, and gives {latest} as its latest"


conclude(*trial(small_cluster(1, TWO_GROUPS)))
