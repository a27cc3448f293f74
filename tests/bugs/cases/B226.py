"""On a kernel that does not count a thread's waits for the CPU, a ready host is paused from before
air time until 4 s. Nothing has crashed, so no resumption can be slow.

With --control, the kernel has those counts.
"""

import signal
import time

from bugs.harness.case import CONTROL, conclude, need, wait_for
from bugs.harness.cluster import Cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import preloading

NO_SCHEDSTAT = """
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  return openat(AT_FDCWD, strstr(path, "/schedstat") ? "/proc/none" : path, flags, mode);
}
"""

kernel = preloading(NO_SCHEDSTAT)
cluster = Cluster(2, supervised=False, prefix=lambda name: () if CONTROL else kernel)
cluster.start(*(name for name in cluster.names if name != "collector-3")).serving()
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
run = Run("run", "segments = 9\nspread_ms = 0\n" + STAND, *options)
need(wait_for(lambda: "the cluster's run" in cluster.log("host-1"), 30), "host-1 got no run")
# All but the spare collector are ready by then, and `run` waits 5 s for that one.
time.sleep(3)
cluster.signal(signal.SIGSTOP, "host-1")
run.on_air().at(4)
cluster.signal(signal.SIGCONT, "host-1")
verdict = run.result()
conclude(verdict["verdict"] != "broken", f"{verdict['verdict']}; {verdict['reasons']}")
