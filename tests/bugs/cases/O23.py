"""A node that is started by hand must run, also on a terminal with `stty tostop`.

With --control, the terminal is left as it is.
"""

import fcntl
import os
import termios
import time
from pathlib import Path

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.processes import family


def trial(cluster):
    ours, theirs = os.openpty()
    if not CONTROL:
        modes = termios.tcgetattr(theirs)
        modes[3] |= termios.TOSTOP
        termios.tcsetattr(theirs, termios.TCSANOW, modes)
    cluster.start(
        "collector-1",
        stdout=theirs,
        stderr=theirs,
        start_new_session=True,
        preexec_fn=lambda: fcntl.ioctl(theirs, termios.TIOCSCTTY, 0),
    )
    time.sleep(3)
    supervisor, *nodes = family(cluster.nodes["collector-1"].pid)
    need(nodes, "there is no node")
    state = Path(f"/proc/{nodes[0]}/stat").read_text().rpartition(") ")[2][0]
    answers = cluster.metric("collector-1", "collector_disk_failing") is not None
    need(answers or state == "T", "the node does not answer, for another reason")
    return answers, (
        "the node answers"
        if answers
        else "the node is stopped, and its supervisor is in the foreground"
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
