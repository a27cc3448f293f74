"""Starts that fail leave a trace, even if no process of that boot ever succeeds."""

import fcntl
import os
import socket
import uuid

from cases.harness.case import CONTROL, conclude, enter_namespaces, need, write
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import faults, summary
from cases.marks import fault_case

# After a node's first.
SUPERVISORS_PORT = 1


@fault_case("V161")
def test_a_reboot_does_not_excuse_the_starts_that_failed_before_it():
    """A host's starts fail for 6 s, until a reboot cures that.

    With --control, its supervisor is killed just the same, but the boot id stays.
    """
    enter_namespaces()
    boot_id = write("boot_id", f"{uuid.uuid4()}\n")
    script = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id; exec "$@"'
    rebooted = ["unshare", "--mount", "sh", "-ec", script, "sh"]

    cluster = small_cluster(2, FORTY_PHONES).start().serving()
    run = cluster.run("run", "--segments=11", faults((1.5, "kill", "host-1", 0.3))).on_air()
    directory = os.open(cluster.data("host-1"), os.O_RDONLY)
    fcntl.flock(directory, fcntl.LOCK_EX)
    run.at(8)
    cluster.kill("host-1")
    os.close(directory)
    cluster.start("host-1", prefix=() if CONTROL else rebooted)
    verdict = run.result()
    need(cluster.log("host-1").count("exited with status 4") > 5, "few starts failed")
    conclude(
        verdict["verdict"] != "kept",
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
