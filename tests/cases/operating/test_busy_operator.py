"""`run` waits for nothing that it does in idle time."""

import contextlib
import os
import signal
from pathlib import Path

from cases.harness.case import conclude, need, wait_for
from cases.harness.cluster import FOUR_PHONES, small_cluster
from cases.harness.commands import faults
from cases.harness.processes import family, send, words_of
from cases.marks import fault_case


def has_an_idle_thread(pid):
    with contextlib.suppress(OSError):
        threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()]
        return os.SCHED_IDLE in map(os.sched_getscheduler, threads)
    return False


@fault_case("Q603", cores=1)
def test_run_ends_although_its_replays_get_no_further():
    """A stop signal stands in for a core that other programs keep busy."""
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("run", "--segments=16", faults((1, "kill", "host-2", 3))).on_air()
    own = run.process.pid
    idle = set()

    def has_begun_to_replay():
        idle.update(filter(has_an_idle_thread, family(own)))
        return idle or run.status is not None

    need(wait_for(has_begun_to_replay, 60, 0.001) and idle, f"nothing was replayed: {run.said}")
    if own in idle:
        conclude(False, "`run` has an idle thread, and cannot end before that has had a turn")
    send(idle, signal.SIGSTOP)
    run.result()
    is_gone = wait_for(lambda: not any(map(words_of, idle)), 30)
    conclude(is_gone, f"the run is {run.verdict}, and its replays have ended: {is_gone}")
