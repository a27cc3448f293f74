"""The store must serve under `ulimit -v`: of 2, 4 and 8 GiB, one for each member."""

from bugs.harness.case import conclude
from bugs.harness.cluster import STORES, Cluster

cluster = Cluster(1)
for member, gib in zip(STORES, (2, 4, 8)):
    cluster.start(member, prefix=["prlimit", f"--as={gib << 30}"])
conclude(cluster.serves(40), "".join(cluster.log(member)[-300:] for member in STORES))
