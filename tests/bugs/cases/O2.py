"""A supervisor must restart its node also after the same version was installed again.

With --control, the program's file is left alone.
"""

import os
import shutil

from bugs.harness.case import CONTROL, PROGRAM, TMP, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.processes import family

FAULT = 'fault=[{at_s=2,action="restart",node="host-1"}]'


def install(prefix):
    """As dpkg does, it writes a new file and renames that over the old one."""
    prefix.mkdir(exist_ok=True)
    for name in ("layercast", "layercast-receiver"):
        shutil.copy(PROGRAM.with_name(name), prefix / "new")
        (prefix / "new").rename(prefix / name)


def trial(cluster):
    prefix = TMP / "bin"
    install(prefix)
    (prefix / "etcd").symlink_to(
        shutil.which("etcd", path=f"{PROGRAM.parent}:{os.environ['PATH']}")
    )
    cluster.program = prefix / "layercast"
    cluster.start().serving()
    if not CONTROL:
        install(prefix)

    run = cluster.run("match", "--segments=8", "--set", FAULT, "--wait=8").finish()
    need(run.status in (0, 1), run.said)
    back = len(family(cluster.nodes["host-1"].pid)) > 1
    print(f"host-1's supervisor runs: {cluster.nodes['host-1'].poll() is None}; its log ends with:")
    print(cluster.log("host-1").splitlines()[-1])
    lost = run.json["unreported"]
    return (
        back and lost == 0,
        f"host-1 came back: {back}; {run.verdict}, with {lost} of 320 outcomes unreported",
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
