"""Keys go no further, and do no more, than their owners need."""

import re
import shutil

from cases.harness.case import CONTROL, ROOT, TMP, conclude, need, wait_for
from cases.harness.cluster import FOUR_PHONES, STORES, small_cluster
from cases.harness.commands import as_json, rows, run_id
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


@fault_case("KA22", cores=1)
def test_new_keys_shut_the_old_ones_out_and_keep_the_data():
    """It follows the manual. One host, and the operator, then try their old keys."""
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    before = cluster.run("before", "--segments=2")
    before.result()
    cluster.stop()
    leaked = cluster.path.rename(TMP / "leaked")
    cluster = small_cluster(1, FOUR_PHONES, place=lambda name: cluster.places[name].address)
    file, id_line = cluster.path / "cluster.toml", re.compile(r"^id = .*", re.M)
    old_id = id_line.search((leaked / "cluster.toml").read_text())[0]
    file.write_text(id_line.sub(old_id, file.read_text()))
    # That is no secret, and without it the old keys' owners would be the ones to refuse.
    shutil.copy(cluster.path / "authority.pem", leaked)

    def ready(directory):
        return {node["name"] for node in as_json("status", directory)["nodes"] if node["ready"]}

    path, cluster.path = cluster.path, leaked
    cluster.start("host-1", data=cluster.data("given-back"))
    cluster.path = path
    cluster.start().serving()
    need(wait_for(lambda: len(ready(path)) >= len(cluster.names) - 1, 60), "it did not start")
    admitted = ready(leaked) | ready(path) & {"host-1"}
    is_fed = cluster.metric("host-1", "ready")
    need(is_fed is not None, "the host with the old keys does not run")
    cluster.kill("host-1")
    cluster.start()
    cluster.fetch("copy", f"--run={run_id('before')}")
    is_kept = list(rows(TMP / "copy")) == list(rows(before.out)) != []
    airs = cluster.run("after").goes_on_air()
    conclude(
        not admitted and not is_fed and is_kept and airs,
        f"old keys reach {admitted}, and the feed: {is_fed}; data kept: {is_kept}; airs: {airs}",
    )
