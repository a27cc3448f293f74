"""The members come up once without their volumes, and get them back one at a time.

No disk is lost or damaged. The run that nobody has collected must still be on them afterwards.
"""

import time

from bugs.harness.case import TMP, conclude, need, wait_for
from bugs.harness.cluster import STORES, TWO_GROUPS, small_cluster


def trial(cluster):
    cluster.start()
    cluster.serving()
    cluster.run("lost", "--segments=8").on_air().kill()
    need(
        wait_for(lambda: all(len(cluster.ledger(n)) == 8 for n in STORES), 20), "plans are missing"
    )
    time.sleep(10)
    cluster.stop()
    plans = set(cluster.ledger("store-1"))

    for name in STORES:
        cluster.start(name, data=TMP / "unmounted" / name)
    cluster.serves(limit_s=15)
    for name in STORES:
        cluster.stop(name)
        cluster.start(name)
        cluster.serves(limit_s=15)

    cluster.start()
    cluster.serves(limit_s=15)
    fetched = cluster.launch("report", TMP / "rescued", "--wait=10").finish(50)
    left = {key for name in STORES for key in cluster.ledger(name)} & plans
    aside = [file for name in STORES for file in cluster.data(name).glob("ledger.db.*")]
    figure = (
        f"{len(left)} of 8 committed plans are left on the three disks, {len(aside)} files were "
        f"set aside, and the fetch says: {fetched.verdict}"
    )
    return len(left) == 8 or bool(aside), figure


conclude(*trial(small_cluster(1, TWO_GROUPS)))
