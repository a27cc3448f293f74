"""A backup that is copied over a host's files proves no false gap."""

import signal
import subprocess

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.cluster import FORTY_PHONES, bare_cluster, small_cluster
from cases.harness.commands import summary
from cases.harness.runs import STAND
from cases.marks import fault_case

# It takes every packet of segments 2 to 4. The host holds them all by 3 s.
BLACKOUT = '[[event]]\nat_s = 2\nfor_s = 3\ngroup = "*"\nloss = 1\n'


@fault_case("V275")
def test_a_backup_that_is_copied_over_the_files_hides_no_miss():
    """As V9, but `cp -a` writes into the files that are there. With --control, it is not run."""
    text = "spread_ms = 0\npromise = 0.75\n" + FORTY_PHONES.read_text() + BLACKOUT
    cluster = small_cluster(2, write("scenario.toml", text), supervised=False).start().serving()
    run = cluster.run("run", "--segments=9", "--wait=8").on_air()
    own, backup = cluster.data("host-2"), cluster.data("backup")
    run.at(3.1)
    cluster.nodes["host-2"].send_signal(signal.SIGUSR1)
    subprocess.run(["cp", "-a", own, backup], check=True)
    run.at(5.5)
    cluster.kill("host-2")
    if not CONTROL:
        subprocess.run(["cp", "-aT", backup, own], check=True)
    cluster.start("host-2")
    verdict = run.result()
    conclude(verdict["verdict"] != "kept", summary(verdict))


@fault_case("V270")
def test_a_chown_before_the_restart_makes_no_copy():
    """A host is killed. Before its next start, its directory is given to the user who has it
    already, as a container's entry point does. With --control, it is left alone.
    """
    cluster = bare_cluster(2).serving()
    options = ["--segments=8", "--phones=40", "--receivers-per-host=1", "--wait=5"]
    run = cluster.run("run", *options, scenario=STAND).on_air()
    run.at(2.5)
    cluster.kill("host-1")
    if not CONTROL:
        data = cluster.data("host-1")
        subprocess.run(["chown", "-R", str(data.stat().st_uid), data], check=True)
    run.at(5)
    cluster.start("host-1")
    verdict = run.result()
    need(verdict["absent"] or verdict["causes"].get("in_doubt"), "the kill left no gap")
    conclude(verdict["verdict"] == "kept", summary(verdict))
