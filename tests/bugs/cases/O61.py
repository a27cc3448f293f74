"""A host and the collectors are backed up on air, as the manual says. The host's receiver then
aborts twice, so the run is `broken`. All nodes stop, those four are restored, and all start again.
The lost reports must be unreported or in doubt. They may not be `down`, nor the run `kept`.

With --empty, the collectors come back on empty disks. With --control, the host keeps its disk.
With --towers, it is J301. With --one-away, it is M401.
"""

import shutil
import signal
import sys
import time

from bugs.harness.case import CONTROL, DATA, TMP, conclude, enter_namespaces, need
from bugs.harness.cluster import COLLECTORS, TOWERS, small_cluster
from bugs.harness.commands import rows
from bugs.harness.processes import family, send, words_of

SAVED = ("host-1", *COLLECTORS, *(TOWERS if "--towers" in sys.argv else ()))

enter_namespaces()
cluster = small_cluster(2, DATA / "one-group.toml").start().serving()
run = cluster.run("run", "--segments=14", "--wait=10").on_air()
run.at(2)
cluster.stop(*SAVED)
for name in SAVED:
    shutil.copytree(cluster.data(name), TMP / "backup" / name)
cluster.start()
for second in (7, 9):
    run.at(second)
    host = family(cluster.nodes["host-1"].pid)
    send([pid for pid in host if "receiver" in "".join(words_of(pid)[:1])], signal.SIGABRT)
need(run.result()["verdict"] == "broken", f"the run itself was {run.verdict}")
played = {(row.segment, row.phone) for row in rows("run") if not row.absent}

cluster.stop()
for name in COLLECTORS if CONTROL else SAVED:
    cluster.wipe(name)
    if name == "host-1" or "--empty" not in sys.argv:
        shutil.copytree(TMP / "backup" / name, cluster.data(name))
if "--one-away" in sys.argv:
    cluster.start(*(name for name in cluster.names if name != COLLECTORS[-1]))
else:
    cluster.start()
cluster.serving()
time.sleep(4)
verdict = cluster.fetch("fetched", "--wait=5").verdict
need(verdict in ("kept", "broken", "incomplete"), verdict)
down = {r.segment for r in rows("fetched") if r.absent and (r.segment, r.phone) in played}
conclude(
    verdict != "kept" and not down,
    f"broken became {verdict}; played and yet down: segments {sorted(down)}",
)
