"""A pause takes no excuse from the cut around it."""

import signal
import uuid

from cases.harness.case import CONTROL, conclude, enter_namespaces, write
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import sets, summary
from cases.marks import fault_case


@fault_case("V5")
def test_a_pause_in_a_cut_does_not_hide_that_the_cut_kept_the_reading_away():
    enter_namespaces()
    cluster = small_cluster(3, FORTY_PHONES, supervised=False).start().serving()
    run = cluster.run("run", "--segments=11", "--wait=3", *sets(spread_ms=0)).on_air()
    run.at(2.5)
    cluster.nodes["host-2"].send_signal(signal.SIGUSR1)
    for at_s, number in [] if CONTROL else [(3.7, signal.SIGSTOP), (4.7, signal.SIGCONT)]:
        run.at(at_s)
        cluster.signal(number, "host-2")
    run.at(7)
    cluster.kill("host-2")
    boot = write("boot_id", [uuid.uuid4()])
    script = f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"'
    cluster.start("host-2", prefix=["unshare", "--mount", "sh", "-c", script, "-"])
    verdict = run.result()
    conclude(not verdict["causes"].get("in_doubt"), summary(verdict))
