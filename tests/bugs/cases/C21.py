"""Tower-2 is down when a run starts, so its disk has the run before. Then the site loses power,
and tower-2 and the hosts come back first. The hosts' own disks must still prove their gaps.

With --control, tower-2 was there when the run started.
"""

from bugs.harness.case import CONTROL, DATA, conclude
from bugs.harness.cluster import small_cluster

cluster = small_cluster(2, DATA / "one-group.toml", supervised=False).start()
cluster.run("first", "--segments=1").result()
if not CONTROL:
    cluster.kill("tower-2")
run = cluster.run("second", "--segments=9", "--wait=5").on_air()
run.at(3.5)
cluster.kill()
cluster.start("tower-2", "host-1", "host-2")
run.at(4)
cluster.start()
verdict = run.result()
conclude(not verdict["unreported"], f"{verdict['verdict']}: {verdict['reasons']}")
