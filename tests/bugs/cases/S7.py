"""The store starts again, and a member's disk is full for the first 3 s. It must then come up."""

import contextlib
import subprocess
import time

from bugs.harness.case import TMP, conclude, enter_namespaces
from bugs.harness.cluster import STORES, TWO_GROUPS, small_cluster


def trial(cluster):
    volume = TMP / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", volume], check=True)
    try:
        cluster.start("store-1", data=volume / "data")
        cluster.start("store-2", "store-3")
        cluster.serving()
        cluster.stop(*STORES)

        cluster.start("store-1", data=volume / "data")
        time.sleep(1)
        with contextlib.suppress(OSError), (volume / "ballast").open("wb", buffering=0) as ballast:
            for _ in range(100_000):
                ballast.write(bytes(4096))
        cluster.start("store-2", "store-3")
        time.sleep(3)
        (volume / "ballast").unlink()
        if cluster.serves(limit_s=60):
            return True, "the store came up"
        up = cluster.members_serving()
        cluster.kill("store-1")
        said = [(volume / "data" / log) for log in ("etcd.log", "etcd.log.1")]
        cause = "".join(log.read_text() for log in said if log.exists()).partition("\n")[0]
        return False, f"60 s after the disk had room again, {up} of 3 members serve. etcd: {cause}"
    finally:
        cluster.kill()
        subprocess.run(["umount", volume])


enter_namespaces()
conclude(*trial(small_cluster(1, TWO_GROUPS)))
