"""One bit flips in a member's node.json, and the three members start again. The store must return.
"""

from bugs.harness.case import conclude
from bugs.harness.cluster import STORES, TWO_GROUPS, small_cluster


def trial(cluster):
    cluster.start(*STORES)
    cluster.serving()
    cluster.kill(*STORES)
    file = cluster.data("store-1") / "node.json"
    text = bytearray(file.read_bytes())
    text[0] ^= 1
    file.write_bytes(text)
    cluster.start(*STORES)
    if cluster.serves(limit_s=30):
        return True, "the store came back"
    up = cluster.members_serving()
    ending = cluster.nodes["store-1"].poll()
    return (
        False,
        f"after 30 s {up} of 3 members serve, and store-1's supervisor exited with {ending}",
    )


conclude(*trial(small_cluster(1, TWO_GROUPS)))
