"""A member joins with a plan that was never confirmed, and takes the confirmed one in its place.
After another run one bit flips in its ledger's log, far from that plan, and a second member is
wiped. Two disks still hold the confirmed plan, so it must stand.

With --control, no bit flips.
"""

import os
import random
import sqlite3

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import STORES
from bugs.harness.ledgers import _seal, change, plant, stopped_after_a_run, value_of

SOUND, JOINER, WIPED = STORES
FRAME_BYTES = 4120


def die_after_writing(file, records):
    """One commit each, as a member makes them. A kill leaves the log as it is."""
    if os.fork() == 0:
        ledger = sqlite3.connect(file, isolation_level=None)
        ledger.execute("PRAGMA synchronous = OFF")
        for key, value in records:
            row = (key.encode(), _seal(key.encode(), value), value)
            ledger.execute("REPLACE INTO records VALUES (?, ?, ?)", row)
        os._exit(0)
    os.wait()


cluster = stopped_after_a_run()
file, log = (cluster.data(JOINER) / name for name in ("ledger.db", "ledger.db-wal"))
key, other = cluster.ledger(SOUND)[:2]
confirmed, rival = (value_of(cluster, SOUND, name) for name in (key, other))
draw = random.Random(1)
earlier = [(f"plans/{1:016x}/{segment:010}", draw.randbytes(200)) for segment in range(900)]
for member in (SOUND, WIPED):
    plant(cluster, member, dict(earlier))
cluster.start(*STORES).serving().stop(JOINER)

# An old disk. Its log is nearly full, so SQLite begins it again during the join.
change(cluster, JOINER, "DELETE FROM records WHERE key <= ?", earlier[-1][0].encode())
change(cluster, JOINER, "UPDATE generation SET number = number - 1")
die_after_writing(file, [*earlier[:410], (key, rival)])
cluster.start(JOINER).serving().start()
need(cluster.run("second", "--segments=3").finish().status == 0, "no second run")
cluster.kill()

content = bytearray(log.read_bytes())
at = content.find(b"saved/")
need(0 < at < content.rfind(rival), "the log holds no stale frame with the other plan")
if not CONTROL:
    content[at - 8 * FRAME_BYTES] ^= 1
    log.write_bytes(content)
cluster.wipe(WIPED)
cluster.start(*STORES).serving()
need(wait_for(lambda: key in cluster.ledger(WIPED), 20), "the wiped member has no plans")
cluster.stop()
held = value_of(cluster, SOUND, key)
saved = "records were saved" in cluster.log(JOINER)
need(saved != CONTROL, "the damage was not noticed")
conclude(held == confirmed, f"the store has {'the confirmed plan' if held == confirmed else held}")
