"""A node that is started by hand must run, also on a terminal with `stty tostop`.

With --control, the terminal is left as it is.
"""

import fcntl
import os
import select
import termios

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import FORTY_PHONES, small_cluster
from bugs.harness.processes import children, states_of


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
    supervisor = cluster.nodes["collector-1"].pid
    said = b""

    def is_stopped():
        return any("T" in states_of(node) for node in children(supervisor))

    def has_written():
        """It is a write to the terminal that stops it."""
        nonlocal said
        while select.select([ours], [], [], 0)[0]:
            said += os.read(ours, 4096)
        return b"started" in said

    def is_serving():
        return has_written() and cluster.metric("collector-1", "collector_disk_failing") is not None

    need(wait_for(lambda: is_stopped() or is_serving(), 60), "it neither answers nor is stopped")
    answers = is_serving()
    return answers, (
        "the node answers"
        if answers
        else "the node is stopped, and its supervisor is in the foreground"
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
