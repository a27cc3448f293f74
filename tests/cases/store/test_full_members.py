"""A member with a full disk can be replaced."""

import shutil
import subprocess

from cases.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for
from cases.harness.cluster import FOUR_PHONES, small_cluster
from cases.harness.commands import as_json
from cases.harness.processes import kill
from cases.marks import fault_case


@fault_case("V282")
def test_a_member_with_a_full_disk_gives_way_to_its_replacement():
    """With --control, the one with the full disk is killed first."""
    enter_namespaces()
    cluster = small_cluster(1, FOUR_PHONES, place=lambda name: "127.0.0.1")
    disk = TMP / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", disk], check=True)
    cluster.start("store-2", data=disk / "data").start().serving()
    cluster.stop("store-2")
    for files in (disk / "data").glob("etcd*"):
        shutil.rmtree(files, ignore_errors=True)
    subprocess.run(
        ["fallocate", "-l", str(shutil.disk_usage(disk).free), disk / "rest"], check=True
    )
    cluster.start("store-2", data=disk / "data")
    need(wait_for(lambda: "is full" in cluster.log("store-2"), 10), "its disk is not full")

    def troubles():
        nodes = as_json("status", cluster.path)["nodes"]
        return {node["name"]: node["trouble"] for node in nodes if not node["ready"]}

    wait_for(lambda: False, 3)  # The others dial it.
    full = cluster.nodes.pop("store-2")
    if CONTROL:
        kill(full)
    cluster.start("store-2", options=["--address", "127.0.0.2"])
    conclude(wait_for(lambda: not troubles(), 20, 0.5), f"not ready: {troubles()}")
