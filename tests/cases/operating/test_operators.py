"""A cluster that can serve its operators does not refuse them."""

import re
import time

from cases.harness.case import CONTROL, conclude, wait_for
from cases.harness.cluster import FOUR_PHONES, STORES, small_cluster
from cases.harness.commands import call, sets
from cases.marks import fault_case


@fault_case("T306")
def test_two_members_serve_the_operator_just_after_a_rebuild():
    """All restart with thousands of plans, and one is lost as soon as they serve.

    With --control, it is lost once the cluster is ready.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    cluster.run("run", "--segments=6000", *sets(plan_ahead=4500)).on_air(100).kill()
    cluster.kill(*STORES)
    cluster.start().serving()
    if CONTROL:
        wait_for(lambda: "waits for the other" not in call("status", cluster.path).stdout, 60)
    cluster.kill("store-3")
    time.sleep(4)
    listing = cluster.launch("report", "--list", "--wait=6").finish()
    conclude(listing.status == 0, f"--list exits {listing.status}: {listing.said}")


@fault_case("T311")
def test_two_runs_that_start_together_blame_no_host():
    """Each must go on air, or be told of the other.

    With --control, the second comes once the first has dealt its phones.
    """
    cluster = small_cluster(6, FOUR_PHONES).start().serving()
    options = "--segments=1", "--wait=7"
    for pair in range(3):
        first = cluster.run(f"first-{pair}", *options)
        if CONTROL:
            first.goes_on_air()
        second = cluster.run(f"second-{pair}", *options)
        said = first.finish().said + second.finish().said
        if blame := re.findall(r"host-\d+ is not ready|Leaving out", said):
            break
    conclude(not blame, f"pair {pair + 1} said {blame}")
