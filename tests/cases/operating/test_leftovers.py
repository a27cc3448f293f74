"""A node leaves no process behind."""

import os
import signal
import subprocess

from cases.harness.case import PROGRAM, conclude, need, wait_for
from cases.harness.cluster import Cluster
from cases.harness.processes import children
from cases.marks import case


@case("V2")
def test_a_child_that_was_stopped_before_it_could_follow_its_node_ends_too():
    """A sleeper in the node's group stands for a child that a pause caught just after its fork."""
    cluster = Cluster(1)
    words = "node", cluster.path, "host-1", "--data", cluster.data("host-1")
    supervisor = subprocess.Popen([PROGRAM, *words], stderr=subprocess.DEVNULL)
    try:
        need(wait_for(lambda: cluster.metric("host-1", "ready") is not None, 60), "no host")
        node = children(supervisor.pid)[0]
        child = subprocess.Popen(["sleep", "60"], process_group=node)
        child.send_signal(signal.SIGSTOP)
        os.kill(node, signal.SIGKILL)
        has_ended = wait_for(lambda: child.poll() is not None, 20)
        child.kill()
    finally:
        supervisor.terminate()
        supervisor.wait()
    conclude(has_ended, f"the child has ended: {has_ended}")
