"""A run that cannot start must leave the one on air alone, whatever hinders it: a video that the
towers lack, more receivers than a host could restart, a host's full disk, or a dead host.
"""

import contextlib
import re
import subprocess

from bugs.harness.case import TMP, conclude, enter_namespaces, write
from bugs.harness.cluster import FOUR_PHONES, TOWERS, Cluster
from bugs.harness.commands import faults
from bugs.harness.runs import STAND

VOLUME = TMP / "volume"
WITHOUT_VIDEO = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none video && exec "$@"', "sh"]


def attempts(cluster):
    """Each with the words that its refusal must have."""
    video = re.sub("layer_packets.*", 'files = "video/{segment}-{layer}.bin"', STAND)
    yield cluster.run("unseen", "--segments=1", scenario=video), "0-1.bin"

    crowd = ["--phones=8000", "--receivers-per-host=4000", "--set=segment_ms=20", "--best-effort"]
    yield cluster.run("crowd", *crowd), "can restart only"

    with contextlib.suppress(OSError), (VOLUME / "ballast").open("wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(4096))
    yield cluster.run("full"), "host-2: "
    (VOLUME / "ballast").unlink()

    cluster.kill("host-2")
    yield cluster.run("dead", "--wait=2"), "out of reach"


def trial(cluster):
    cluster.start(*TOWERS, prefix=WITHOUT_VIDEO).start("host-2", data=VOLUME / "data")
    fault = faults((0, "kill", "collector-3", 600))
    live = cluster.start().serving().run("live", "--segments=600", fault).on_air()
    for attempt, cause in attempts(cluster):
        if not attempt.refused() or cause not in attempt.verdict:
            return False, f"no refusal for {cause}: {attempt.verdict}"
        if cluster.log("tower-1").count("the cluster's run") > 1 or live.status is not None:
            return False, f"the run on air was ended by one that said: {attempt.verdict}"
        if cluster.log("collector-3").count("] started") > 1:
            return False, f"its fault was lifted by a run that said: {attempt.verdict}"
    sound = cluster.start("host-2", data=VOLUME / "data").run("sound", "--segments=1")
    return sound.goes_on_air(), f"four runs left it on air. The fifth said: {sound.said}"


enter_namespaces()
for layer in (1, 2, 3):
    write(f"video/0-{layer}.bin", 1000 * "x")
VOLUME.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "disk", VOLUME], check=True)
try:
    conclude(*trial(Cluster(2, FOUR_PHONES)))
finally:
    subprocess.run(["umount", "--lazy", VOLUME])
