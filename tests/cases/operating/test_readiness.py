"""`status`, the metric and `run` agree on whether a run can start."""

import contextlib
import json
import subprocess

from cases.harness.case import BUG, conclude, enter_namespaces, finish, need, wait_for
from cases.harness.cluster import (
    COLLECTORS,
    FOUR_PHONES,
    STORES,
    TOWERS,
    Cluster,
    cluster_with_far,
)
from cases.harness.commands import call, could_replace, faults
from cases.marks import fault_case


def status_of(cluster):
    """Its exit status, or 0 if only a run on air is in the way."""
    done = call("status", cluster.path, "--json")
    status = json.loads(done.stdout)
    return 0 if status["run"] and could_replace(status) else done.returncode


def await_metric(cluster, names, ready):
    if not wait_for(lambda: all(cluster.metric(name, "ready") == ready for name in names), 20):
        finish(BUG, f"layercast_ready of {names} never came to be {ready}")


def refuse_beside(live, cluster):
    if not wait_for(lambda: status_of(cluster) == 4, 20, 0.5):
        finish(BUG, "status finds nothing wrong")
    new = cluster.run("new", "--replace", "--segments=1", "--wait=3")
    if not new.refused() or "stays on air" not in new.said or live.status is not None:
        finish(BUG, f"the old run exits {live.status}, and the new one said: {new.said}")


@contextlib.contextmanager
def small_disks(cluster, names, options):
    disks = list(map(cluster.data, names))
    for disk in disks:
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", disk], check=True)
    try:
        yield disks
    finally:
        subprocess.run(["umount", "--lazy", *disks])


@fault_case("T404")
def test_full_collectors_keep_a_new_run_out_until_they_have_room():
    enter_namespaces()
    cluster = Cluster(1, FOUR_PHONES)
    with small_disks(cluster, COLLECTORS, "size=20m") as disks:
        live = cluster.start().serving().run("live", "--segments=600").on_air()
        for disk in disks:
            with contextlib.suppress(OSError):
                (disk / "ballast").write_bytes(bytes(20 << 20))
        await_metric(cluster, COLLECTORS, 0)
        refuse_beside(live, cluster)
        for disk in disks:
            (disk / "ballast").unlink()
        later = cluster.run("later", "--replace", "--segments=1")
        conclude(later.goes_on_air(), f"once there was room: {later.said}")


@fault_case("T308")
def test_towers_that_reach_one_member_keep_a_new_run_out():
    cluster, parted_from = cluster_with_far(TOWERS, 1, FOUR_PHONES)
    live = cluster.run("live", "--segments=600").on_air()
    with parted_from(STORES[1:]):
        refuse_beside(live, cluster)
    is_ready = wait_for(lambda: status_of(cluster) == 0, 20, 0.5)
    conclude(is_ready, f"ready after the partition: {is_ready}")


@fault_case("T510")
def test_a_disk_that_takes_no_new_file_is_not_ready():
    enter_namespaces()
    cluster = Cluster(1, FOUR_PHONES)
    with small_disks(cluster, ["host-1"], "size=20m,nr_inodes=100") as (disk,):
        await_metric(cluster.start().serving(), cluster.names, 1)
        with contextlib.suppress(OSError):
            for number in range(100):
                (disk / f"ballast-{number}").touch()
        await_metric(cluster, ["host-1"], 0)
        status = status_of(cluster)
        conclude(status == 4, f"status exits {status}")


@fault_case("T511")
def test_status_counts_a_struck_host_once_a_run_would_wake_it():
    cluster = Cluster(1, FOUR_PHONES).start().serving()
    drill = cluster.run("drill", "--segments=600", faults((0.2, "kill", "host-1", 600))).on_air()
    need(wait_for(lambda: "kill host-1." in drill.said, 10), f"no fault struck: {drill.said}")
    while_driven = status_of(cluster)
    drill.kill()
    statuses = while_driven, status_of(cluster)
    conclude(statuses == (4, 0), f"with and without its operator, status exits {statuses}")
