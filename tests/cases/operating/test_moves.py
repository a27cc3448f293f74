"""Nodes that are replaced at another address."""

from cases.harness.case import conclude, need, wait_for
from cases.harness.cluster import STORES, Cluster
from cases.marks import fault_case


@fault_case("S462", cores=1)
def test_two_members_of_one_name_do_not_oust_each_other_for_ever():
    """A member's replacement runs at other ports, while the member itself still does."""
    cluster = Cluster(1).start(*STORES).serving()

    def joins():
        return cluster.log("store-1").count("as a learner") - before

    before = cluster.log("store-1").count("as a learner")
    cluster.start("store-1", data=cluster.data("replacement"), options=["--port=7600"])
    need(wait_for(lambda: "store-1 is at" in cluster.log("store-2"), 60), "nobody heard it")
    conclude(not wait_for(lambda: joins() > 3, 20), f"they joined {joins()} times")
