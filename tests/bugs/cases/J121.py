"""A member dies while it joins, with a confirmed plan copied and the generation's number not. Then
a second is wiped, and the third comes back on an old disk with a plan that was never confirmed. The
confirmed plan must stand.
"""

import shutil

from bugs.harness.case import CONTROL, TMP, conclude, need, wait_for
from bugs.harness.cluster import STORES
from bugs.harness.ledgers import change, plant, stopped_after_a_run, value_of

JOINER, REWOUND, WIPED = STORES


def rewind(member):
    cluster.wipe(member)
    shutil.copytree(TMP / f"old-{member}", cluster.data(member))


cluster = stopped_after_a_run()
key, other = cluster.ledger(JOINER)[:2]
confirmed, rival = (value_of(cluster, JOINER, name) for name in (key, other))
for member in (JOINER, REWOUND):
    shutil.copytree(cluster.data(member), TMP / f"old-{member}")
cluster.start(*STORES).serving().stop(JOINER)

rewind(JOINER)
change(cluster, JOINER, "DELETE FROM records WHERE key = ?", key.encode())
# The join can never take its last step, so the member may be killed at leisure.
HOLD = "CREATE TRIGGER hold BEFORE INSERT ON generation BEGIN SELECT RAISE(ABORT, 'held'); END"
change(cluster, JOINER, "SELECT 1" if CONTROL else HOLD)
cluster.start(JOINER)
need(wait_for(lambda: key in cluster.ledger(JOINER), 30), "the member did not join")
if CONTROL:
    cluster.serving()
cluster.kill(*STORES)
change(cluster, JOINER, "DROP TRIGGER IF EXISTS hold")

rewind(REWOUND)
plant(cluster, REWOUND, {key: rival})
cluster.wipe(WIPED)
cluster.start(*STORES).serving().stop()
held = value_of(cluster, WIPED, key)
conclude(held == confirmed, f"the store has {'the confirmed plan' if held == confirmed else held}")
