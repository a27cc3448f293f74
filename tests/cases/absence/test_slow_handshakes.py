"""Peers that are slow to shake hands are no cut."""

from cases.harness.case import CONTROL, TMP, conclude
from cases.harness.cluster import FOUR_PHONES, small_cluster
from cases.harness.commands import summary
from cases.harness.shim import preloading
from cases.marks import fault_case

# The kernel still takes connections, and old links go on.
ACCEPTS_LATE = """#include <errno.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int accept(int listener, struct sockaddr* address, socklen_t* size) {
  if (access(getenv("BUSY_FLAG"), F_OK) != 0) return syscall(SYS_accept, listener, address, size);
  errno = EMFILE;
  return -1;
}
"""


@fault_case("V301")
def test_a_restarted_host_whose_peers_are_slow_to_answer_is_not_cut_off():
    """Its peers put off their handshakes, as they may when short of CPU. No packet is lost.

    With --control, they answer at once.
    """
    flag = TMP / "busy"
    prefix = [*preloading(ACCEPTS_LATE), f"BUSY_FLAG={flag}"]
    cluster = small_cluster(2, FOUR_PHONES, prefix=lambda name: prefix).start().serving()
    run = cluster.run("run", "--segments=9").on_air()
    run.at(2.3)
    cluster.kill("host-2")
    if not CONTROL:
        flag.touch()
    cluster.start("host-2")
    run.at(6.3)
    flag.unlink(missing_ok=True)
    verdict = run.result()
    conclude("cut_off" not in verdict["absences"], summary(verdict))
