"""A member with a full disk, or whose etcd cannot start, can be replaced."""

import shutil
import subprocess

from cases.harness.case import CONTROL, TMP, conclude, enter_namespaces, need, wait_for, write
from cases.harness.cluster import FOUR_PHONES, small_cluster
from cases.harness.commands import as_json
from cases.harness.processes import family, kill, words_of
from cases.marks import fault_case


def conclude_from_its_replacement(cluster):
    def troubles():
        nodes = as_json("status", cluster.path)["nodes"]
        return {node["name"]: node["trouble"] for node in nodes if not node["ready"]}

    wait_for(lambda: False, 3)  # The others dial it.
    old = cluster.nodes.pop("store-2")
    if CONTROL:
        kill(old)
    cluster.start("store-2", data=TMP / "replacement", options=["--address", "127.0.0.2"])
    conclude(wait_for(lambda: not troubles(), 20, 0.5), f"not ready: {troubles()}")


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
    conclude_from_its_replacement(cluster)


def cluster_with_a_broken_etcd():
    """That of store-2 exits at each start, until the file `mended` exists."""
    enter_namespaces()
    cluster = small_cluster(1, FOUR_PHONES, place=lambda name: "127.0.0.1").start().serving()
    etcd = next(
        w[0] for w in map(words_of, family(cluster.nodes["store-2"].pid)) if w and "etcd" in w[0]
    )
    cluster.stop("store-2")
    sound = write("etcd", "")
    broken = write(
        "broken", f'#!/bin/sh\n[ "$1" = --version -o -e {TMP}/mended ] && exec {sound} "$@"\n'
    )
    broken.chmod(0o700)
    script = f'mount --bind {etcd} {sound}; mount --bind {broken} {etcd}; exec "$@"'
    cluster.start("store-2", prefix=["unshare", "--mount", "sh", "-ec", script, "sh"])
    has_failed = wait_for(lambda: cluster.log("store-2").count("starting over") >= 3, 30)
    need(has_failed, "its etcd starts")
    return cluster


@fault_case("V354")
def test_so_does_a_member_whose_etcd_cannot_start():
    """With --control, that member is killed first."""
    conclude_from_its_replacement(cluster_with_a_broken_etcd())


@fault_case("V354b")
def test_such_a_member_votes_again_if_it_is_mended_and_not_replaced():
    cluster = cluster_with_a_broken_etcd()
    write("mended", "")
    serves = cluster.serves(20)
    log = cluster.log("store-2")
    conclude(serves and "standing aside" not in log, log[-500:])
