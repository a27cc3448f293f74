"""Nodes that are replaced at another address."""

from cases.harness.case import conclude, need, wait_for
from cases.harness.cluster import STORES, Cluster
from cases.harness.processes import kill
from cases.marks import fault_case


@fault_case("S462", cores=1)
def test_two_members_of_one_name_do_not_oust_each_other_for_ever():
    """A member's replacement runs at other ports, while the member itself still does. Later
    the member is killed, and the replacement must serve.
    """
    cluster = Cluster(1).start(*STORES).serving()

    def joins():
        return cluster.log("store-1").count("as a learner") - before

    def votes():
        return cluster.log("store-1").count("voting")

    def have_met():
        return joins() > 0 or "standing aside" in cluster.log("store-1")

    before = cluster.log("store-1").count("as a learner")
    member = cluster.nodes["store-1"]
    cluster.start("store-1", data=cluster.data("replacement"), options=["--port=7600"])
    need(wait_for(have_met, 60), "the replacement heard no member")
    if wait_for(lambda: joins() > 0, 20):
        conclude(False, f"they joined {joins()} times")
    first_votes = votes()
    kill(member)
    conclude(wait_for(lambda: votes() > first_votes, 60), f"they joined {joins()} times")
