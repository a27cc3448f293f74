"""A store member must not delete a folder in its data directory that it did not write.

With --control, the folder has another name.
"""

from bugs.harness.case import CONTROL, conclude, wait_for
from bugs.harness.cluster import FORTY_PHONES, STORES, small_cluster


def trial(cluster):
    own = cluster.data("store-1") / ("etcd-3.5" if CONTROL else "etcd") / "notes.txt"
    own.parent.mkdir(parents=True)
    own.write_text("mine")
    cluster.start(*STORES)
    wait_for(
        lambda: cluster.metric("store-1", "store_serving") == 1
        or cluster.nodes["store-1"].poll() is not None,
        15,
    )
    return (
        own.exists(),
        f"the user's {own.parent.name}/ is {'still there' if own.exists() else 'gone'}",
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
