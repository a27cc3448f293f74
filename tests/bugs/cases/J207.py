"""A host is paused for 4 s, on a kernel that does not count a thread's waits for the CPU. Nothing
tells that from overload, so its phones have no sure miss.
"""

import signal

from bugs.harness.case import conclude
from bugs.harness.cluster import bare_cluster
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
cluster = bare_cluster(2, prefix=lambda name: kernel if name == "host-1" else ())
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
run = Run("run", "segments = 9\nspread_ms = 0\n" + STAND, *options).on_air()
run.at(2.5)
cluster.signal(signal.SIGSTOP, "host-1")
run.at(6.5)
cluster.signal(signal.SIGCONT, "host-1")
verdict = run.result()
conclude(
    verdict["verdict"] != "broken",
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
