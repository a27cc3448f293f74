"""Write-offs that are given at the same time must all be remembered, or be refused.

With --control, they are given one after another.
"""

import shutil

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.runs import Command

HOSTS = [f"host-{number}" for number in range(1, 5)]


def trial(cluster):
    cluster.start().serving()
    run = cluster.run("match", "--segments=3", "--wait=4").on_air()
    cluster.kill(*HOSTS)
    need(run.finish().verdict == "incomplete", f"the run was {run.verdict}")
    cluster.stop()

    tries, forgotten = 10, 0
    for number in range(tries):
        copy = shutil.copytree(TMP / "match", TMP / f"copy-{number}")
        commands = {}
        for host in HOSTS:
            commands[host] = Command("report", copy, "--write-off", host)
            if CONTROL:
                commands[host].finish()
        done = [host for host, command in commands.items() if "verdict" in command.finish().json]
        reasons = " ".join(Command("report", copy.name).finish(100).json["reasons"])
        forgotten += any(f"{host} has not reported" in reasons for host in done)
    return (
        forgotten == 0,
        f"a write-off that ended with a verdict was forgotten in {forgotten} of {tries} tries",
    )


conclude(*trial(small_cluster(len(HOSTS), FORTY_PHONES)))
