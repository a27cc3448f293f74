"""A run that was stopped stays off the air."""

import time

from cases.harness.case import CONTROL, conclude, wait_for
from cases.harness.cluster import FOUR_PHONES, STORES, TOWERS, small_cluster
from cases.harness.commands import call
from cases.harness.shim import shim
from cases.marks import fault_case


@fault_case("V23")
def test_a_stopped_run_does_not_return_when_the_towers_start_before_the_store():
    """The cluster ends as soon as `stop` has succeeded, and the towers are the first to return.
    The members' disks take 300 ms to sync, which only makes it certain.

    With --control, it ends four seconds later.
    """
    cluster = small_cluster(1, FOUR_PHONES)
    cluster.start(*STORES, prefix=shim(SYNC_MS=300)).start().serving()
    cluster.run("match", "--segments=300").on_air().kill()
    is_stopped = call("stop", cluster.path).returncode == 0
    time.sleep(4 if CONTROL else 0)
    cluster.kill(*TOWERS)
    cluster.kill()
    cluster.start(*TOWERS)

    def aired():
        return sum(cluster.metric(name, "tower_slots_aired_total") or 0 for name in TOWERS)

    returned = is_stopped and wait_for(lambda: aired() > 0, 5)
    conclude(not returned, f"{aired():.0f} slots aired after `stop`")
