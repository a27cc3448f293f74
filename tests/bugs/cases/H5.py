"""A host that comes back on its own disk must prove its gap `down`, in two cases."""

import signal
import time

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.cluster import bare_cluster
from bugs.harness.commands import fault, harm
from bugs.harness.processes import send
from bugs.harness.runs import STAND, Run, verdict_of

# It dies in one run, and is repaired only after the next has been tried.
cluster = bare_cluster(3)
options = ["--receivers-per-host", 2, "--wait", 6]
first = cluster.run("first", *options, scenario="segments = 8\n" + STAND)
first.on_air()
first.at(5)
cluster.kill("host-2")
first.wait()
cluster.run("second", *options, scenario="segments = 3\n" + STAND).wait()
cluster.start("host-2")
time.sleep(4)
late = verdict_of(first.out, "--cluster", cluster.path, "--wait", 10)
cluster.kill()

# It is killed again just after its return.
run = Run("twice", "segments = 12\n" + STAND + fault(2, "kill", "host-1", 6), "--wait", 6)
run.on_air()
run.at(7.9)
while (run.out / "logs/host-1.log").read_text().count("the run time is") < 2:
    if time.monotonic() > run.zero + 11:
        finish(UNSURE, "host-1 did not come back")
    time.sleep(0.001)
host = run.pid_of("host-1")
time.sleep(0.03)
send([host], signal.SIGKILL)
twice = run.result()
finish(
    BUG if any(each["unreported"] or "in_doubt" in harm(each) for each in (late, twice)) else RIGHT,
    (
        f"back after the next run: {late['verdict']}, {late['unreported']} unreported; "
        f"killed twice: {twice['verdict']}, {twice['unreported']} unreported"
    ),
)
