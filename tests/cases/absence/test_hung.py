"""A host that hangs is not absent, whatever ends the hang."""

import signal

from cases.harness.case import CONTROL, TMP, conclude, write
from cases.harness.cluster import FOUR_PHONES, small_cluster
from cases.harness.shim import preloading
from cases.marks import fault_case

# The main thread of a process gets no further, as in a write to a full pipe.
HANGING_LOOP = f"""
#define _GNU_SOURCE
#include <sys/epoll.h>
#include <unistd.h>
int epoll_wait(int set, struct epoll_event* events, int most, int ms) {{
  while (gettid() == getpid() && access("{TMP}/hangs", F_OK) == 0) usleep(10000);
  return epoll_pwait(set, events, most, ms, 0);
}}
"""


@fault_case("Z402", cores=1)
def test_a_kill_does_not_turn_a_hang_into_time_down():
    """Host 2 hangs from 1.5 s. At 6 s it is killed, and starts at once.

    With --control, it is paused instead.
    """
    hanging = preloading(HANGING_LOOP)
    cluster = small_cluster(2, FOUR_PHONES, prefix=lambda name: hanging * (name == "host-2"))
    run = cluster.start().serving().run("match", "--segments=8").on_air()
    run.at(1.5)
    if CONTROL:
        cluster.signal(signal.SIGSTOP, "host-2")
    hangs = write("hangs", "")
    run.at(6)
    cluster.kill("host-2")
    hangs.unlink()
    cluster.start("host-2")
    verdict = run.result()
    conclude(
        (verdict["verdict"] == "kept") == CONTROL,
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )
