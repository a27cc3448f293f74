"""Nothing that follows a host's slow start may hide it, and nothing else may pass for one."""

import signal
import time

from cases.harness.case import CONTROL, TMP, conclude, need, wait_for, write
from cases.harness.cluster import FOUR_PHONES, TOWERS, small_cluster
from cases.harness.commands import call
from cases.harness.shim import preloading
from cases.marks import fault_case

# As on busy cores, the process gets no further for a while once it has started.
SLOW_START = f"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <unistd.h>
size_t fwrite(const void* text, size_t size, size_t count, FILE* file) {{
  const int starts = memmem(text, size * count, "] started", 9) != 0;
  while (starts && access("{TMP}/slow", F_OK) == 0) usleep(10000);
  return fwrite_unlocked(text, size, count, file);
}}
"""

HANGING_READ = f"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open(const char* path, int flags, int mode) {{
  while (strstr(path, "/failed-starts") && access("{TMP}/slow", F_OK) == 0) usleep(10000);
  return syscall(SYS_openat, /* AT_FDCWD */ -100, path, flags, mode);
}}
int __open_2(const char* path, int flags) {{ return open(path, flags, 0); }}
"""


@fault_case("V371", cores=1)
def test_a_start_that_outlasts_the_run_is_not_kept():
    """Host 2 starts again at 2.5 s and links up at 8 s, to the collectors first.

    With --control, the run is then still on air.
    """
    slowly = preloading(SLOW_START)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", f"--segments={12 if CONTROL else 7}").on_air()
    run.at(2.5)
    cluster.kill("host-2")
    slow = write("slow", "")
    cluster.start("host-2", prefix=slowly)
    run.at(8)
    cluster.signal(signal.SIGSTOP, *TOWERS, "host-1")
    slow.unlink()
    time.sleep(1)
    cluster.signal(signal.SIGCONT, *TOWERS, "host-1")
    first = run.result()["verdict"]
    time.sleep(3)
    later = cluster.fetch("match", "--wait=2").json
    conclude(first != "kept", f"`run` says {first}, a fetch {later['verdict']}: {later['reasons']}")


@fault_case("V410", cores=1)
def test_a_brief_pause_does_not_erase_a_slow_start():
    """Host 2 starts again at 1.5 s, and gets no further until 5 s. It is then paused for 0.5 s.
    The promise is low, so that the few misses weigh as little as in a long run.

    With --control, it is not paused.
    """
    slowly = preloading(SLOW_START)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=9", "--set=promise=0.7").on_air()
    run.at(1.5)
    cluster.kill("host-2")
    slow = write("slow", "")
    cluster.start("host-2", prefix=slowly)
    run.at(5)
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, "host-2")
        time.sleep(0.5)
        cluster.signal(signal.SIGCONT, "host-2")
    slow.unlink()
    verdict = run.result()
    resume = verdict["slowest_resume"]
    conclude(resume > 2, f"{verdict['verdict']}; slowest_resume {resume}: {verdict['reasons']}")


@fault_case("V411")
def test_the_next_run_does_not_close_a_slow_start():
    """Host 2 starts again at 1.5 s, and gets no further until the next run is on air.

    With --control, it goes on before that run begins.
    """
    slowly = preloading(SLOW_START)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=7", "--wait=2").on_air()
    run.at(1.5)
    cluster.kill("host-2")
    slow = write("slow", "")
    cluster.start("host-2", prefix=slowly)
    first = run.result()["verdict"]
    if CONTROL:
        slow.unlink()
        time.sleep(3)
    following = cluster.run("next", "--segments=4", "--min-hosts=1").on_air()
    slow.unlink(missing_ok=True)
    following.result()
    later = cluster.fetch("match", "--wait=2").json
    conclude(
        later["verdict"] != "kept",
        f"`run` says {first}, a fetch {later['verdict']}; absent {later['absences']}",
    )


@fault_case("V412", cores=1)
def test_a_kill_does_not_hide_a_slow_start():
    """Host 2 starts again at 1.5 s, and gets no further. At 7 s it is killed, and starts at once.

    With --control, it goes on at 7 s instead.
    """
    slowly = preloading(SLOW_START)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=10").on_air()
    run.at(1.5)
    cluster.kill("host-2")
    slow = write("slow", "")
    cluster.start("host-2", prefix=slowly)
    run.at(7)
    if not CONTROL:
        cluster.kill("host-2")
        cluster.start("host-2")
    slow.unlink()
    verdict = run.result()
    conclude(
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}; slowest_resume {verdict['slowest_resume']}; {verdict['absences']}",
    )


@fault_case("V450", cores=1)
def test_nor_is_a_start_of_many_short_segments_that_outlasts_the_run():
    """Segments last 200 ms. Host 2 starts again at 2.8 s and gets no further until 4.2 s, after the
    run's end. It then links up to the collectors first.

    With --control, the run is then still on air.
    """
    slowly = preloading(SLOW_START)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    short = "--set=segment_ms=200", "--set=plan_ahead=30"
    run = cluster.run("match", f"--segments={50 if CONTROL else 20}", *short).on_air()
    run.at(2.8)
    cluster.kill("host-2")
    slow = write("slow", "")
    cluster.start("host-2", prefix=slowly)
    run.at(4.2)
    cluster.signal(signal.SIGSTOP, *TOWERS, "host-1")
    slow.unlink()
    time.sleep(0.7)
    cluster.signal(signal.SIGCONT, *TOWERS, "host-1")
    verdict = run.result()
    conclude(
        verdict["verdict"] != "kept",
        f"`run` says {verdict['verdict']}; slowest_resume {verdict['slowest_resume']}",
    )


@fault_case("V470", cores=1)
def test_a_brief_pause_before_a_wait_is_no_slow_start():
    """Segments last 100 ms. Host 2 starts again while its parents are paused for 1 s, and is itself
    paused for 0.22 s as it starts.

    With --control, only its parents are paused.
    """
    parents = *TOWERS, "host-1"
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    short = "--set=segment_ms=100", "--set=plan_ahead=60", "--set=promise=0.5"
    run = cluster.run("match", "--segments=40", *short).on_air()
    run.at(0.5)
    cluster.kill("host-2")
    cluster.signal(signal.SIGSTOP, *parents)
    cluster.start("host-2")
    need(wait_for(lambda: cluster.log("host-2").count("] started") >= 2, 60, 0.0005), "no start")
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, "host-2")
    time.sleep(0.22)
    cluster.signal(signal.SIGCONT, "host-2")
    time.sleep(0.7)
    cluster.signal(signal.SIGCONT, *parents)
    verdict = run.result()
    resume = verdict["slowest_resume"]
    conclude(resume <= 2, f"{verdict['verdict']}; slowest_resume {resume}: {verdict['reasons']}")


@fault_case("V471", cores=1)
def test_a_slow_start_after_a_stopped_run_still_closes_the_one_before():
    """Host 2 dies in a run. The next run goes on air without it, and is ended with `stop`. Only
    then does it start again, which takes 3 s.

    With --control, that run is left to end by itself.
    """
    slowly = preloading(SLOW_START)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=5").on_air()
    run.at(1.5)
    cluster.kill("host-2")
    run.result()
    following = cluster.run("next", "--segments=6", "--min-hosts=1").on_air()
    if not CONTROL:
        stopped = call("stop", cluster.path)
        need(stopped.returncode == 0, stopped.stderr)
    following.finish(120)
    slow = write("slow", "")
    cluster.start("host-2", prefix=slowly)
    time.sleep(3)
    slow.unlink()
    cluster.run("last", "--segments=2").result()
    later = cluster.fetch("match", "--wait=3").json
    conclude(later["verdict"] == "kept", f"{later['verdict']}: {later['reasons']}")


@fault_case("Z400", cores=1)
def test_nor_does_a_start_that_hangs_before_its_first_log_line_pass_for_down():
    """Host 2 starts again at 1.5 s, and its first read of its directory hangs until 5 s.

    With --control, it is paused for all but the first 0.5 s of that.
    """
    hanging = preloading(HANGING_READ)
    cluster = small_cluster(2, FOUR_PHONES).start().serving()
    run = cluster.run("match", "--segments=7").on_air()
    run.at(1.5)
    cluster.kill("host-2")
    slow = write("slow", "")
    cluster.start("host-2", prefix=hanging)
    run.at(2)
    if CONTROL:
        cluster.signal(signal.SIGSTOP, "host-2")
    run.at(5)
    slow.unlink()
    cluster.signal(signal.SIGCONT, "host-2")
    verdict = run.result()
    resume = verdict["slowest_resume"]
    conclude((resume > 2) != CONTROL, f"{verdict['verdict']}; slowest_resume {resume}")
