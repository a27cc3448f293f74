"""Keys go no further, and do no more, than their owners need."""

import re

from cases.harness.case import CONTROL, ROOT, conclude
from cases.harness.cluster import FOUR_PHONES, STORES, small_cluster
from cases.harness.keys import ALL_PLANS, is_answered
from cases.harness.runs import Run
from cases.marks import case, fault_case


@case("T963")
def test_each_unit_has_a_user_of_its_own():
    """Without `User=`, systemd names a dynamic user after the part before the `@`."""
    users = re.findall(r"^User=(.*)", (ROOT / "packaging/layercast@.service").read_text(), re.M)
    conclude(any("%i" in user for user in users), f"the unit names the users {users}")


@fault_case("KA23")
def test_a_local_run_leaves_no_private_key():
    """Its directory is what users keep and share."""
    run = Run("run", FOUR_PHONES, "--segments=1")
    run.result()
    keys = list(run.out.rglob("private-key.pem"))
    conclude(not keys, f"{len(keys)} private keys are left")


@fault_case("KA32")
def test_a_towers_keys_cannot_delete_plans():
    """With --control, a host's keys ask."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    delete = STORES[0], "etcd_port", "/v3/kv/deleterange", ALL_PLANS
    is_done = is_answered(cluster, "host-1" if CONTROL else "tower-1", *delete)
    conclude(not is_done, f"etcd took the order to delete all plans: {is_done}")
