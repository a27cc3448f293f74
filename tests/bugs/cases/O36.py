"""The first sector of a database is unreadable: a member's ledger, a collector's reports, and a
run's outcomes and plans. Each must be set aside and filled again, as for any other sector.

With --control, the sectors are good.
"""

from bugs.harness.case import TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.sectors import bad_sector


def trial(cluster):
    need(cluster.start().serving().run("first", "--segments=1").finish().status == 0, "no run")
    wrong = []
    for file in ("outcomes.db", "plans.db"):
        need(cluster.fetch(f"bad-{file}").status == 0, "no copy")
        copy = TMP / f"bad-{file}"
        fetch = cluster.launch("report", copy, prefix=bad_sector(copy / file)).finish()
        if fetch.status != 0:
            wrong.append(f"a fetch does not mend {file}")
    for name, file in (("store-1", "ledger.db"), ("collector-1", "reports.db")):
        cluster.stop(name)
        cluster.start(name, prefix=bad_sector(cluster.data(name) / file))
    cluster.serves(15)
    run = cluster.run("second", "--segments=1").finish()
    wrong += [line for line in run.said.splitlines() if "Starting although" in line]
    return run.status == 0 and not wrong, f"{run.verdict}; {'; '.join(wrong)}"


conclude(*trial(small_cluster(1, FORTY_PHONES)))
