"""A store member must run, also if whatever started it ignores SIGCHLD."""

import resource
import signal

from bugs.harness.case import BUG, RIGHT, UNSURE, finish, wait_for
from bugs.harness.cluster import Cluster

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
cluster = Cluster(1, supervised=False)
cluster.start("store-1", preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
member = cluster.start("store-2", "store-3").nodes["store-1"]
wait_for(lambda: member.poll() is not None or "voting" in cluster.log("store-1"), 30)
log = cluster.log("store-1")
finish(BUG if member.poll() is not None else RIGHT if "voting" in log else UNSURE, log)
