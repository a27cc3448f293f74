"""Starts that fail leave a trace, even if no process of that boot ever succeeds."""

import fcntl
import os
import uuid

from cases.harness.case import CONTROL, conclude, enter_namespaces, need, write
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import faults, summary
from cases.marks import fault_case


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
