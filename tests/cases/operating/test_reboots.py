"""Machines that lose their clocks."""

import uuid

from cases.harness.case import CONTROL, conclude, enter_namespaces, need, wait_for, write
from cases.harness.cluster import FOUR_PHONES, small_cluster
from cases.marks import fault_case


@fault_case("V210", cores=1)
def test_a_run_goes_on_after_every_machine_reboots_without_the_operator():
    """With --control, the nodes restart and their machines do not."""
    enter_namespaces()
    cluster = small_cluster(1, FOUR_PHONES).start()
    cluster.run("match", "--segments=2000").on_air().kill()

    def times_learnt():
        return cluster.log("tower-1").count("the run time is")

    need(wait_for((cluster.data("tower-1") / "run.clock").exists, 60), "it saved no clock")
    cluster.kill()
    before = times_learnt()
    boot_id = write("boot_id", [uuid.uuid4()])
    script = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id; exec "$@"'
    cluster.start(prefix=() if CONTROL else ["unshare", "--mount", "sh", "-ec", script, "sh"])
    cluster.serving()
    goes_on = wait_for(lambda: times_learnt() > before, 5)
    conclude(goes_on, f"tower-1 has found the run's time again: {goes_on}")
