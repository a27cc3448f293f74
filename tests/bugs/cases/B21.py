"""One member's disk is full, and the other two restart. The store must come back on those two.

A full disk also ends etcd once its file must grow, which hides the bug. The case then tries again.
With --control, the disk is not filled.
"""

import contextlib
import subprocess
import time

from bugs.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, small_cluster

LIMIT_S = 20
VOLUME = TMP / "volume"
BALLAST = VOLUME / "ballast"


def attempt(cluster):
    """Whether commits go on, and what store-1 logged meanwhile."""
    old = len(cluster.log("store-1"))
    with contextlib.suppress(OSError), BALLAST.open("wb", buffering=0) as ballast:
        while not CONTROL:
            ballast.write(bytes(1 << 16))
    wait_for(lambda: "is full" in cluster.log("store-1")[old:], 4)
    cluster.kill("store-2", "store-3")
    before = len(cluster.ledger("store-2"))
    cluster.start("store-2", "store-3")
    goes_on = wait_for(lambda: len(cluster.ledger("store-2")) > before + 1, LIMIT_S, 0.2)
    said = cluster.log("store-1")[old:]
    BALLAST.unlink()
    need(cluster.serves(), "the store stays down with room too")
    return goes_on, said


def trial(cluster):
    cluster.start("store-1", data=VOLUME / "data")
    cluster.start().serving()
    cluster.run("match", "--segments=200", "--set=segment_ms=2000", "--set=plan_ahead=1").on_air()
    for _ in range(12):
        time.sleep(7)
        goes_on, said = attempt(cluster)
        if not goes_on:
            return False, f"nothing was committed for {LIMIT_S} s, until the disk had room: {said}"
        if "etcd exited" not in said and (CONTROL or "is full" in said):
            return True, f"commits went on: {said}"
    return need(False, "no attempt had a full disk and a live etcd")


enter_namespaces()
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", VOLUME], check=True)
try:
    conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: "127.105.21.1")))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
