"""One bit flips in the `serial` of a dead tower's run.json. It comes back during the next run.

That run, and those after it, must be kept.
"""

import re
import time

from bugs.harness.case import conclude, need
from bugs.harness.cluster import TOWERS, TWO_GROUPS, small_cluster


def trial(cluster):
    cluster.start()
    cluster.serving()
    need(cluster.run("first").finish(60).status == 0, "the first run was not kept")
    cluster.kill("tower-1")
    file = cluster.data("tower-1") / "run.json"
    text = bytearray(file.read_bytes())
    text[re.search(rb'"serial": ?', text).end()] ^= 2  # 1 becomes 3.
    file.write_bytes(text)

    second = cluster.run("second", "--segments=12", "--wait=10").on_air()
    time.sleep(2)
    cluster.start("tower-1")
    if second.finish(45).status == 0:
        return True, "the run on air was kept"

    cluster.kill(*TOWERS)
    for name in TOWERS:
        cluster.wipe(name)
    cluster.start()
    third = cluster.run("third", "--wait=15").finish(45)
    return (
        False,
        (
            f"the run on air is {second.verdict}, with {second.json.get('unreported')} of 960"
            f" outcomes unreported. The next, after both towers were wiped: {third.verdict}"
        ),
    )


conclude(*trial(small_cluster(1, TWO_GROUPS)))
