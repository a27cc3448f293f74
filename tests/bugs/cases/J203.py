"""A host's receivers take over two segments to start, and it is killed again before it has sealed a
batch. The verdict must still know of the slow resumption.

With --control, it is killed only after it has sealed one.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import preloading

SLOW_RECEIVERS = """
#include <sys/syscall.h>
#include <unistd.h>

int execve(const char* path, char* const words[], char* const variables[]) {
  char* const dawdle[] = {"sleep", "20", NULL};
  return syscall(SYS_execve, "/bin/sleep", dawdle, variables);
}
"""

slow = preloading(SLOW_RECEIVERS)
cluster = bare_cluster(2)
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
scenario = "segments = 6\nsegment_ms = 2000\ndeadline_ms = 2000\nspread_ms = 0\n" + STAND
run = Run("run", scenario, *options).on_air()
run.at(0.1)
cluster.kill("host-1")
cluster.start("host-1", prefix=slow)
run.at(7 if CONTROL else 5.8)
cluster.kill("host-1")
cluster.start("host-1")
verdict = run.result()
conclude(
    verdict["verdict"] != "kept",
    f"{verdict['verdict']}; the slowest resumption took {verdict['slowest_resume']} segments",
)
