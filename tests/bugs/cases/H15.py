"""Once on air, a run must not need the operator: not even if all towers and hosts restart."""

import signal

from bugs.harness.case import BUG, RIGHT, finish
from bugs.harness.cluster import bare_cluster
from bugs.harness.commands import summary
from bugs.harness.runs import STAND, verdict_of

cluster = bare_cluster(3)
run = cluster.run("run", "--receivers-per-host", 2, scenario="segments = 20\n" + STAND)
run.on_air()
run.at(2)
run.process.send_signal(signal.SIGINT)
run.at(5)
struck = [name for name in cluster.names if name.startswith(("tower", "host"))]
cluster.kill(*struck)
cluster.start(*struck)
run.at(24)
verdict = verdict_of(run.out, "--cluster", cluster.path, "--wait", 8)
played = sum(n for (segment, kind), n in run.counts().items() if segment > 14 and kind == "none")
finish(
    RIGHT if played and not verdict["unreported"] else BUG,
    f"{summary(verdict)}; {played} of the last five segments' 2000 outcomes were played",
)
