"""A supervisor that is a container's first process must go on restarting its host, within a limit
on processes.

With --control, a shell is the first process, and the supervisor its child. It needs root, to take a
user id of its own.
"""

import contextlib
import os
import random
import shutil
import subprocess
from pathlib import Path

from bugs.harness.case import CONTROL, NOT_HERE, PROGRAM, TMP, conclude, finish, need
from bugs.harness.cluster import FORTY_PHONES, Cluster
from bugs.harness.commands import faults
from bugs.harness.processes import family

RECEIVERS, MOST_PROCESSES, RESTARTS = 20, 100, 5


def zombies_below(pid):
    states = []
    for one in family(pid):
        with contextlib.suppress(OSError):
            states.append(Path(f"/proc/{one}/stat").read_text().rpartition(") ")[2][0])
    return states.count("Z")


def trial(cluster):
    if os.geteuid() != 0:
        finish(NOT_HERE, "it needs root")
    user = random.randrange(2_000_000, 3_000_000)
    print(f"it drew the user {user}", flush=True)
    cluster.start(*[name for name in cluster.names if name != "host-1"]).serving()

    # As a container has it: its own process ids, its own user, and a limit on processes.
    programs = TMP / "bin"
    programs.mkdir()
    for name in ("layercast", "layercast-receiver"):
        shutil.copy(PROGRAM.parent / name, programs)
    cluster.data("host-1").mkdir()
    subprocess.run(["chown", "-R", str(user), TMP], check=True)
    first = ["sh", "-c", '"$@"; exit', "sh"] if CONTROL else []
    container = "unshare --pid --fork --mount-proc --kill-child".split()
    own_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    cluster.program = programs / "layercast"
    cluster.start(
        "host-1", prefix=[*container, *own_user, "prlimit", f"--nproc={MOST_PROCESSES}", *first]
    )
    cluster.program = PROGRAM

    restarts = faults(*((1 + 1.5 * n, "restart", "host-1") for n in range(RESTARTS)))
    run = cluster.run("first", "--segments=14", restarts).on_air().finish()
    zombies = zombies_below(cluster.nodes["host-1"].pid)
    later = cluster.run("second", "--segments=2").finish()
    right = run.verdict == later.verdict == "kept"
    need(right or zombies > 0, f"no zombies, but {run.verdict}, and then {later.verdict}")
    return right, f"{zombies} zombies; the run was {run.verdict}, and the next: {later.verdict}"


conclude(*trial(Cluster(2, FORTY_PHONES, ["--wait=8", f"--receivers-per-host={RECEIVERS}"])))
