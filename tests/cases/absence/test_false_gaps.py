"""A host is never `down` in what it played, or by its own fault."""

import os
import resource
import shutil
import signal
import subprocess
import sys
import time
import uuid
from collections import Counter

from cases.harness.case import (
    BUG,
    CONTROL,
    DATA,
    RIGHT,
    TMP,
    conclude,
    enter_namespaces,
    need,
    wait_for,
    write,
)
from cases.harness.cluster import COLLECTORS, FORTY_PHONES, TOWERS, small_cluster
from cases.harness.commands import no_head_start, rows, simulate
from cases.harness.lab import LabCluster, on
from cases.harness.processes import family, send, words_of
from cases.harness.shim import preloading
from cases.marks import body_of, fault_case
from promises.faults import Kind
from promises.metrics import read_counters


@fault_case("B220")
def test_a_loss_of_power_hides_no_acknowledged_miss():
    """A burst of radio loss costs a host's phones their target, so the run is `broken`. Both towers
    pause for about 1.2 s, and the host loses power after the collectors have taken those batches.
    Faults must not turn `broken` into `kept`, nor any of those misses into `down`.

    With --control, the batches are confirmed before the towers pause.
    """
    # These are decoded at 2.5, 2.75 and 3 s, and the last is sealed at 3.5 s.
    STRUCK = range(9, 12)
    BURST = '[[event]]\nat_s = 2.25\nfor_s = 0.75\ngroup = "*"\nloss = 0.3\n'

    cluster = LabCluster(1).start()
    scenario = write("burst.toml", (DATA / "one-group.toml").read_text() + BURST)
    options = *no_head_start(deadline_ms=250, seconds=10), "--set=budget=130"
    need(simulate(scenario, *options, out="calm")["verdict"] == "broken", "the burst is too weak")
    run = cluster.air("run", *options, scenario=scenario)
    run.at(4 if CONTROL else 2.3)
    cluster.lose_power_unconfirmed(STRUCK[-1])
    verdict = run.result()
    cluster.tell("run", verdict)
    struck = [row for row in rows("run") if row.segment in STRUCK]
    confirmed = {row.segment for row in struck if row.layer}
    need(CONTROL or confirmed != {*STRUCK}, "the batches were confirmed in spite of the pause")
    misses = {(row.segment, row.phone) for row in rows("calm") if row.layer < 2}
    fates = Counter(row.absent or row.cause for row in struck if (row.segment, row.phone) in misses)
    conclude(
        verdict["verdict"] != "kept" and not fates["down"],
        f"{verdict['headline']}; the burst's misses are {dict(fates)}",
    )


@fault_case("J200")
def test_a_kill_before_sealing_hides_no_miss():
    """A receiver crashes in a segment's turn, which costs its phones that segment. Its host is
    killed just after the turn, before it has sealed the batch. That must not turn `broken` into
    `kept`.

    With --overload, the receiver is starved instead. With --control, the host is not killed.
    """
    OVERLOAD = "--overload" in sys.argv
    RESTART = [] if CONTROL else on("host-1", Kind.KILL, 6.2, 6.3)

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = LabCluster(2).start()
    crowd = ["--phones=12000"] if OVERLOAD else []
    run = cluster.air(
        "run", "--segments=6", "--set=segment_ms=2000", "--set=deadline_ms=2000", *crowd
    )
    cluster.strike(RESTART, run)
    if OVERLOAD:
        cluster.strike(on("host-1/*", Kind.STARVE, 2.9, 6.1), run)
    else:
        run.at(4.5)
        os.kill(cluster.lab.nodes["host-1"].pids("0")[0], signal.SIGABRT)
    verdict = run.result()
    cluster.tell("run", verdict)
    conclude(
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("S481")
def test_nor_does_it_leave_the_segment_unreported():
    """As J200. The host's disk is sound, so it must account for every segment."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = LabCluster(2).start()
    run = cluster.air("run", "--segments=7")
    cluster.strike(on("host-1", Kind.KILL, 3.12, 3.3), run)
    run.at(2.5)
    os.kill(cluster.lab.nodes["host-1"].pids("0")[0], signal.SIGABRT)
    verdict = run.result()
    conclude(
        not verdict["unreported"],
        f"{verdict['unreported']} unreported; present {verdict['causes']}",
    )


@fault_case("J201")
def test_a_kill_for_memory_is_not_down_after_a_reboot():
    """The kernel kills a host for lack of memory. The host starts again, cannot reach the feed,
    and its machine reboots. The time since the first death must not count as `down`.

    Files of the case stand in for the kernel's count of such kills, and for the boot's id. With
    --control, the first death is a plain kill.
    """

    def set_machine(memory_kills, boot):
        return write("vmstat", [f"oom_kill {memory_kills}"]), write("boot_id", [boot])

    cluster = LabCluster(2)
    first_boot = uuid.uuid4()
    for file, place in zip(set_machine(0, first_boot), ("vmstat", "sys/kernel/random/boot_id")):
        subprocess.run(["mount", "--bind", file, f"/proc/{place}"], check=True)
    run = cluster.start().air("run", "--segments=10", wait_s=30)
    run.at(3.5)
    with cluster.lab._effect(on("host-1", Kind.CUT, 0, 0)[0]):
        with cluster.killed("host-1"):
            set_machine(0 if CONTROL else 1, first_boot)
        node = cluster.lab.nodes["host-1"].node
        need(
            wait_for(lambda: read_counters(node, cluster.lab.cluster.tls()), 30), "it did not start"
        )
        time.sleep(2)
        rebooting = cluster.killed("host-1")
        rebooting.__enter__()
        set_machine(0, uuid.uuid4())
    rebooting.__exit__(None, None, None)
    verdict = run.result()
    cluster.tell("run", verdict)
    conclude(
        (verdict["verdict"] == "kept") == CONTROL,
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("J209")
def test_a_crash_is_not_dated_early():
    """A host's disk hangs and its link to the collectors fails. It plays a segment to its
    deadline, and then loses power, while all its feed parents are killed. It was not `down` in
    that segment.
    """
    PLAYED = 3  # Its deadline is at 5 s.
    FAULTS = (
        on("host-1", Kind.STALL, 4.6, 6.1)
        + on("host-1", Kind.CUT, 4.6, 6.3, "collector")
        + on("host-1", Kind.POWER, 6, 6.4)
        + on(("tower-1", "tower-2", "host-2"), Kind.KILL, 6, 6.2)
    )

    cluster = LabCluster(2, FAULTS).start()
    verdict = cluster.rehearse("run", FAULTS, "--segments=10")
    cluster.tell("run", verdict)
    down = sum(row.segment == PLAYED and row.absent == "down" for row in rows("run"))
    conclude(not down, f"{verdict['verdict']}: {down} outcomes of segment {PLAYED} are down")


def kill_for_memory_and_reboot(is_sudden):
    """A machine runs short of memory, the kernel kills its host, and it reboots before the node has
    started again. The time since the death must not count as `down`.

    Files of the case stand in for the kernel's figures of memory, and for the boot's id. With
    --control, the machine does not reboot.
    """

    def set_machine(memory_kills, boot):
        return write("vmstat", [f"oom_kill {memory_kills}"]), write("boot_id", [boot])

    cluster = LabCluster(2)
    first_boot = uuid.uuid4()
    for file, place in zip(set_machine(0, first_boot), ("vmstat", "sys/kernel/random/boot_id")):
        subprocess.run(["mount", "--bind", file, f"/proc/{place}"], check=True)
    run = cluster.start().air("run", "--segments=10", wait_s=30)
    if not is_sudden:
        memory = write("meminfo", ["MemTotal: 400000000 kB", "MemAvailable: 8000000 kB"])
        subprocess.run(["mount", "--bind", memory, "/proc/meminfo"], check=True)
    run.at(3.5)
    with cluster.killed("host-1"):
        set_machine(1, first_boot)
        run.at(6)
        if not CONTROL:
            set_machine(0, uuid.uuid4())
    verdict = run.result()
    cluster.tell("run", verdict)
    conclude(
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
    )


@fault_case("J212")
def test_a_kill_for_memory_is_not_down_if_the_reboot_comes_first():
    kill_for_memory_and_reboot(is_sudden=False)


@fault_case("V132")
def test_nor_is_one_that_no_shortage_foretold():
    kill_for_memory_and_reboot(is_sudden=True)


@fault_case("J32")
def test_a_hanging_disk_makes_no_gap():
    """A host runs with a hanging disk and no way to the collectors. It loses power, and its
    parents restart. It must not be `down` in the segments that it played.
    """
    FAULTS = (
        on("host-1", Kind.STALL, 1.5, 10.6)
        + on("host-1", Kind.CUT, 0.5, 10.6, "collector")
        + on("host-1", Kind.POWER, 10.5, 12.5)
        + on(("tower-1", "tower-2", "host-2"), Kind.KILL, 10.7, 10.9)
    )

    cluster = LabCluster(2, FAULTS).start()
    verdict = cluster.rehearse("run", FAULTS, "--segments=16")
    down = {
        segment
        for segment, phone, _, _, absent in rows(TMP / "run")
        if phone % 2 == 0 and absent == "down" and segment <= 5
    }
    conclude(not down, f"{verdict['verdict']}: host-1 ran, and is down in segments {sorted(down)}")


@fault_case("J33")
def test_a_rewound_disk_makes_no_gap():
    """A host runs with no way to the collectors. It comes back on an old copy of its disk, and
    its parents restart. It must not be `down` in the segments that it played.
    """
    FAULTS = (
        on("host-1", Kind.KILL, 1, 1.1)  # The copy is from then.
        + on("host-1", Kind.CUT, 0.5, 10.6, "collector")
        + on("host-1", Kind.REWIND, 10.5, 12.5)
        + on(("tower-1", "tower-2", "host-2"), Kind.KILL, 10.7, 10.9)
    )

    cluster = LabCluster(2, FAULTS).start()
    verdict = cluster.rehearse("run", FAULTS, "--segments=16")
    down = {
        segment
        for segment, phone, _, _, absent in rows(TMP / "run")
        if phone % 2 == 0 and absent == "down" and 4 <= segment <= 6
    }
    conclude(not down, f"{verdict['verdict']}: host-1 ran, and is down in segments {sorted(down)}")


@fault_case("O61")
def test_restored_collectors_prove_no_gap():
    """A host and the collectors are backed up on air, as the manual says. The host's receiver
    then aborts twice, so the run is `broken`. All nodes stop, those four are restored, and all
    start again. The lost reports must be unreported or in doubt. They may not be `down`, nor
    the run `kept`.

    With --empty, the collectors come back on empty disks. With --control, the host keeps its
    disk. With --towers, it is J301. With --one-away, it is M401.
    """
    SAVED = ("host-1", *COLLECTORS, *(TOWERS if "--towers" in sys.argv else ()))

    enter_namespaces()
    cluster = small_cluster(2, DATA / "one-group.toml").start().serving()
    run = cluster.run("run", "--segments=14", "--wait=10").on_air()
    run.at(2)
    cluster.stop(*SAVED)
    for name in SAVED:
        shutil.copytree(cluster.data(name), TMP / "backup" / name)
    cluster.start()
    for second in (7, 9):
        run.at(second)
        host = family(cluster.nodes["host-1"].pid)
        send([pid for pid in host if "receiver" in "".join(words_of(pid)[:1])], signal.SIGABRT)
    need(run.result()["verdict"] == "broken", f"the run itself was {run.verdict}")
    played = {(row.segment, row.phone) for row in rows("run") if not row.absent}

    cluster.stop()
    for name in COLLECTORS if CONTROL else SAVED:
        cluster.wipe(name)
        if name == "host-1" or "--empty" not in sys.argv:
            shutil.copytree(TMP / "backup" / name, cluster.data(name))
    if "--one-away" in sys.argv:
        cluster.start(*(name for name in cluster.names if name != COLLECTORS[-1]))
    else:
        cluster.start()
    cluster.serving()
    time.sleep(4)
    verdict = cluster.fetch("fetched", "--wait=5").verdict
    need(verdict in ("kept", "broken", "incomplete"), verdict)
    down = {r.segment for r in rows("fetched") if r.absent and (r.segment, r.phone) in played}
    conclude(
        verdict != "kept" and not down,
        f"broken became {verdict}; played and yet down: segments {sorted(down)}",
    )


@fault_case("J301")
def test_restored_towers_prove_no_gap():
    """As O61, but both towers are restored too. Only the other host keeps its disk."""
    sys.argv.append("--towers")
    body_of("O61")()


@fault_case("O37")
def test_a_lost_disk_stays_unreported():
    """host-2 runs through a whole run, cannot reach the collectors, and then loses its disk. So
    its outcomes are unreported. The cluster is switched off and on twice, and serves another
    run. The first run must stay `incomplete`.

    With --control, the cluster is switched off and on only once.
    """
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
        return (
            after["unreported"] == 60,
            f"incomplete, and now {after['headline']} {after['absences']}",
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("R14")
def test_a_hosts_own_aborts_are_not_down():
    """Under `node --once`, started again with the same command, a host's own aborts count as
    `down`.
    """

    def aborted_twice(cluster, name):
        operator = cluster.air(name, "--segments=12")
        for at in (3, 7):
            operator.at(at)
            os.kill(cluster.lab.nodes["host-1"].pids()[0], signal.SIGABRT)
        verdict = operator.result()
        cluster.tell(name, verdict)
        return verdict["verdict"]

    def trial():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        cluster = LabCluster(2).start()
        verdicts = [aborted_twice(cluster, name) for name in ("first", "second")]
        print(f"two aborts in each of two runs: {verdicts}")
        return BUG if "kept" in verdicts else RIGHT

    sys.exit(trial())


@fault_case("M401")
def test_restored_collectors_prove_no_gap_while_the_third_is_away():
    """Two restored collectors prove no gap while the third is still away. Otherwise it is as
    O61.
    """
    sys.argv.append("--one-away")
    body_of("O61")()
