"""Starts that fail count towards a host's time to resume."""

import fcntl
import os
import socket
import uuid

from cases.harness.case import CONTROL, conclude, enter_namespaces, need, write
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import faults, rows, summary
from cases.marks import fault_case

# After a node's first.
SUPERVISORS_PORT = 1


@fault_case("V3")
def test_failed_starts_do_not_pass_for_a_quick_resumption():
    """The scenario kills a host for 0.3 s. For 8 s more, each new process exits with status 4, here
    because its directory is still locked. It did not resume within 2 segments, so that is not kept.

    With --control, the directory is free.
    """
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    run = cluster.run("run", "--segments=14", faults((2.5, "kill", "host-1", 0.3))).on_air()
    if not CONTROL:
        directory = os.open(cluster.data("host-1"), os.O_RDONLY)
        fcntl.flock(directory, fcntl.LOCK_EX)
        run.at(10.8)
        os.close(directory)
    verdict = run.result()
    failures = cluster.log("host-1").count("exited with status 4")
    down = sorted({row.segment for row in rows(run.out) if row.absent})
    conclude(
        verdict["verdict"] != "kept" or len(down) <= 5,
        f"{summary(verdict)}; {failures} failed starts; absent from {down}; "
        f"slowest_resume {verdict['slowest_resume']}",
    )


@fault_case("V3b")
def test_nor_do_those_of_a_host_with_no_supervisor():
    """The case starts it again and again, as a service manager would."""
    cluster = small_cluster(2, FORTY_PHONES, supervised=False).start().serving()
    run = cluster.run("run", "--segments=8").on_air()
    run.at(0.5)
    cluster.kill("host-1")
    directory = os.open(cluster.data("host-1"), os.O_RDONLY)
    fcntl.flock(directory, fcntl.LOCK_EX)
    for seconds in (1, 2, 3, 4):
        run.at(seconds)
        cluster.start("host-1").nodes["host-1"].wait()
    os.close(directory)
    cluster.start("host-1")
    verdict = run.result()
    conclude(verdict["slowest_resume"] > 2, f"slowest_resume {verdict['slowest_resume']}")


@fault_case("V160")
def test_time_down_after_one_failed_start_is_no_slow_resumption():
    """A host is killed. One start fails at once, since its directory is still locked, and nobody
    tries again for 5 s. That start takes a moment.

    With --control, no start fails.
    """
    cluster = small_cluster(2, FORTY_PHONES, supervised=False).start().serving()
    run = cluster.run("run", "--segments=9").on_air()
    run.at(1.5)
    cluster.kill("host-1")
    if not CONTROL:
        cluster.start("host-1", prefix=["flock", cluster.data("host-1")])
        need(cluster.nodes["host-1"].wait(4) == 4, "the start did not fail")
    run.at(6.5)
    cluster.start("host-1")
    verdict = run.result()
    conclude(verdict["slowest_resume"] <= 2, f"{verdict['verdict']}: {verdict['reasons']}")


def rebooted():
    boot_id = write("boot_id", f"{uuid.uuid4()}\n")
    script = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id; exec "$@"'
    return ["unshare", "--mount", "sh", "-ec", script, "sh"]


@fault_case("V161")
def test_a_reboot_does_not_excuse_the_starts_that_failed_before_it():
    """A host's starts fail for 6 s, until a reboot cures that.

    With --control, its supervisor is killed just the same, but the boot id stays.
    """
    enter_namespaces()
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    run = cluster.run("run", "--segments=11", faults((1.5, "kill", "host-1", 0.3))).on_air()
    directory = os.open(cluster.data("host-1"), os.O_RDONLY)
    fcntl.flock(directory, fcntl.LOCK_EX)
    run.at(8)
    cluster.kill("host-1")
    os.close(directory)
    cluster.start("host-1", prefix=() if CONTROL else rebooted())
    verdict = run.result()
    need(cluster.log("host-1").count("exited with status 4") > 5, "few starts failed")
    conclude(
        verdict["verdict"] != "kept" and verdict["slowest_resume"] > 2,
        f"{summary(verdict)}; slowest_resume {verdict['slowest_resume']}",
    )


@fault_case("V13")
def test_a_host_whose_supervisor_can_never_listen_is_not_gone():
    """The case starts it every second, as a service manager would."""
    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    run = cluster.run("run", "--segments=9", "--wait=8").on_air()
    run.at(0.5)
    cluster.kill("host-1")
    place = cluster.places["host-1"]
    with socket.create_server((place.address, place.port + SUPERVISORS_PORT)):
        for seconds in range(1, 11):
            run.at(seconds)
            need(cluster.start("host-1").nodes["host-1"].wait(20) == 4, "the start did not fail")
    verdict = run.result()
    conclude(not verdict["absences"].get("gone"), summary(verdict))


def fail_on_a_read_only_volume(until_a_reboot):
    """A host has no supervisor, and for four starts its volume is empty and read-only."""
    enter_namespaces()
    cluster = small_cluster(2, FORTY_PHONES, supervised=False).start().serving()
    script = f'mount -t tmpfs -o ro none {cluster.data("host-1")}; exec "$@"'
    if until_a_reboot:
        script = "mount -t tmpfs none /dev/shm; " + script
    run = cluster.run("run", "--segments=8").on_air()
    run.at(0.5)
    cluster.kill("host-1")
    for seconds in (1, 2, 3, 4):
        run.at(seconds)
        cluster.start("host-1", prefix=["unshare", "--mount", "sh", "-ec", script, "sh"])
        need(cluster.nodes["host-1"].wait(20) == 4, "the start did not fail")
    cluster.start("host-1", prefix=rebooted() if until_a_reboot else ())
    verdict = run.result()
    conclude(verdict["slowest_resume"] > 2, f"slowest_resume {verdict['slowest_resume']}")


@fault_case("V203")
def test_starts_that_cannot_reach_their_directory_count_too():
    fail_on_a_read_only_volume(until_a_reboot=False)


@fault_case("V252")
def test_also_if_a_reboot_follows():
    fail_on_a_read_only_volume(until_a_reboot=True)
