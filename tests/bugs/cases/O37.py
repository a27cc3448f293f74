"""host-2 runs through a whole run, cannot reach the collectors, and then loses its disk. So its
outcomes are unreported. The cluster is switched off and on twice, and serves another run. The first
run must stay `incomplete`.

With --control, the cluster is switched off and on only once.
"""

import time

from bugs.harness.case import CONTROL, conclude, need
from bugs.harness.cluster import FORTY_PHONES, TOWERS, small_cluster
from bugs.harness.shim import preloading

DEAD_PORTS = """
#include <errno.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr* to, socklen_t size) {
  const int port = to->sa_family == AF_INET ? ntohs(((struct sockaddr_in*)to)->sin_port) : 0;
  if (port >= FIRST_DEAD_PORT) return errno = ECONNREFUSED, -1;
  return syscall(SYS_connect, socket, to, size);
}
"""


def start_without_collectors(cluster, name):
    """Its calls to their ports, which are the last, are refused."""
    first = f"#define FIRST_DEAD_PORT {cluster.places['collector-1'].port}"
    cluster.start(name, prefix=preloading(first + DEAD_PORTS))


def reboot(cluster):
    """After a real one, the towers' saved clocks are void too."""
    cluster.stop()
    for name in TOWERS:
        (cluster.data(name) / "run.clock").unlink(missing_ok=True)
    cluster.start().serving()
    time.sleep(2)


def trial(cluster):
    start_without_collectors(cluster, "host-2")
    before = cluster.start().serving().run("run", "--segments=3", "--wait=5").result()
    need(before["unreported"] == 60, f"at first: {before['headline']}")
    cluster.stop("host-2")
    cluster.wipe("host-2")
    for _ in range(1 if CONTROL else 2):
        reboot(cluster)
    need(cluster.run("next", "--segments=1").finish().status == 0, "no next run")
    after = cluster.fetch("run", "--wait=1").json
    return after["unreported"] == 60, f"incomplete, and now {after['headline']} {after['absences']}"


conclude(*trial(small_cluster(2, FORTY_PHONES)))
