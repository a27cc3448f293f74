"""A node starts and is restarted, however it was launched."""

import contextlib
import fcntl
import os
import random
import resource
import select
import shutil
import signal
import subprocess
import termios
import time
from pathlib import Path

from cases.harness.case import (
    BUG,
    CONTROL,
    NOT_HERE,
    PROGRAM,
    RIGHT,
    TMP,
    UNSURE,
    conclude,
    finish,
    need,
    wait_for,
)
from cases.harness.cluster import FORTY_PHONES, FOUR_PHONES, STORES, Cluster, small_cluster
from cases.harness.commands import faults
from cases.harness.processes import children, family, states_of
from cases.harness.runs import silent_hosts
from cases.harness.sectors import bad_sector
from cases.marks import fault_case


@fault_case("A2")
def test_a_node_restarts_after_its_program_is_replaced():
    """A supervisor must start its node again, also after the same program was installed anew."""
    cluster = Cluster(1)
    cluster.program = shutil.copy(PROGRAM, TMP / "layercast")
    cluster.start("collector-1")
    need(wait_for(lambda: "started" in cluster.log("collector-1"), 20), "it did not start")
    os.replace(shutil.copy(PROGRAM, TMP / "new"), cluster.program)
    os.kill(children(cluster.nodes["collector-1"].pid)[0], signal.SIGKILL)
    back = wait_for(lambda: cluster.log("collector-1").count("started") > 1, 10)
    conclude(
        back,
        f"back within 10 s: {back}; the log ends: {cluster.log('collector-1').splitlines()[-1]}",
    )


@fault_case("O2")
def test_a_node_restarts_after_the_same_version_is_installed():
    """A supervisor must restart its node also after the same version was installed again.

    With --control, the program's file is left alone.
    """
    FAULT = 'fault=[{at_s=2,action="restart",node="host-1"}]'

    def install(prefix):
        """As dpkg does, it writes a new file and renames that over the old one."""
        prefix.mkdir(exist_ok=True)
        for name in ("layercast", "layercast-receiver"):
            shutil.copy(PROGRAM.with_name(name), prefix / "new")
            (prefix / "new").rename(prefix / name)

    def trial(cluster):
        prefix = TMP / "bin"
        install(prefix)
        (prefix / "etcd").symlink_to(
            shutil.which("etcd", path=f"{PROGRAM.parent}:{os.environ['PATH']}")
        )
        cluster.program = prefix / "layercast"
        cluster.start().serving()
        if not CONTROL:
            install(prefix)

        run = cluster.run("match", "--segments=8", "--set", FAULT, "--wait=8").finish()
        need(run.status in (0, 1), run.said)
        back = len(family(cluster.nodes["host-1"].pid)) > 1
        print(
            f"host-1's supervisor runs: {cluster.nodes['host-1'].poll() is None}; its log ends"
            " with:"
        )
        print(cluster.log("host-1").splitlines()[-1])
        lost = run.json["unreported"]
        return (
            back and lost == 0 and not run.json.get("hosts_gone"),
            f"host-1 came back: {back}; {run.verdict}, with {lost} of 320 outcomes unreported",
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("A3")
def test_a_member_runs_where_sigchld_is_ignored():
    """A store member must run, also if whatever started it ignores SIGCHLD."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = Cluster(1, supervised=False)
    cluster.start("store-1", preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
    member = cluster.start("store-2", "store-3").nodes["store-1"]
    wait_for(lambda: member.poll() is not None or "voting" in cluster.log("store-1"), 30)
    log = cluster.log("store-1")
    finish(BUG if member.poll() is not None else RIGHT if "voting" in log else UNSURE, log)


@fault_case("B22")
def test_a_tower_with_damaged_labels_starts_as_advised():
    """A tower's labels are both damaged. Doing what its refusal says must let it start on its
    disk.

    With --control, the node is a host.
    """
    ADDRESS = f"127.105.22.{os.getpid() % 250 + 1}"
    NAME = "host-1" if CONTROL else "tower-1"

    def ends(cluster):
        cluster.start(NAME)
        return wait_for(lambda: cluster.nodes[NAME].poll() is not None, 3)

    def trial(cluster):
        cluster.start().serving()
        cluster.run("match", "--segments=2").result()
        cluster.stop(NAME)
        labels = list(cluster.data(NAME).glob("node*.json"))
        for label in labels:
            label.write_text("")
        need(ends(cluster) and "delete node.json" in cluster.log(NAME), "it gave no such advice")
        for label in labels:
            label.unlink()
        return not ends(cluster), cluster.log(NAME).splitlines()[-1]

    conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: ADDRESS, supervised=False)))


@fault_case("O17")
def test_a_containers_first_process_goes_on_restarting():
    """A supervisor that is a container's first process must go on restarting its host, within a
    limit on processes.

    With --control, a shell is the first process, and the supervisor its child. It needs root,
    to take a user id of its own.
    """
    RECEIVERS, MOST_PROCESSES, RESTARTS = 20, 100, 5

    def zombies_below(pid):
        states = []
        for one in family(pid):
            with contextlib.suppress(OSError):
                states.append(Path(f"/proc/{one}/stat").read_text().rpartition(") ")[2][0])
        return states.count("Z")

    def trial(cluster):
        if os.geteuid() != 0:
            finish(NOT_HERE, "it needs root")
        user = random.randrange(2_000_000, 3_000_000)
        print(f"it drew the user {user}", flush=True)
        cluster.start(*[name for name in cluster.names if name != "host-1"]).serving()

        # As a container has it: its own process ids, its own user, and a limit on processes.
        programs = TMP / "bin"
        programs.mkdir()
        for name in ("layercast", "layercast-receiver"):
            shutil.copy(PROGRAM.parent / name, programs)
        cluster.data("host-1").mkdir()
        subprocess.run(["chown", "-R", str(user), TMP], check=True)
        first = ["sh", "-c", '"$@"; exit', "sh"] if CONTROL else []
        container = "unshare --pid --fork --mount-proc --kill-child".split()
        own_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        cluster.program = programs / "layercast"
        cluster.start(
            "host-1", prefix=[*container, *own_user, "prlimit", f"--nproc={MOST_PROCESSES}", *first]
        )
        cluster.program = PROGRAM

        restarts = faults(*((1 + 1.5 * n, "restart", "host-1") for n in range(RESTARTS)))
        run = cluster.run("first", "--segments=14", restarts).on_air().finish()
        zombies = zombies_below(cluster.nodes["host-1"].pid)
        later = cluster.run("second", "--segments=2").finish()
        right = run.verdict == later.verdict == "kept"
        need(right or zombies > 0, f"no zombies, but {run.verdict}, and then {later.verdict}")
        return right, f"{zombies} zombies; the run was {run.verdict}, and the next: {later.verdict}"

    conclude(*trial(Cluster(2, FORTY_PHONES, ["--wait=8", f"--receivers-per-host={RECEIVERS}"])))


@fault_case("O18")
def test_a_member_deletes_no_foreign_folder():
    """A store member must not delete a folder in its data directory that it did not write.

    With --control, the folder has another name.
    """

    def trial(cluster):
        own = cluster.data("store-1") / ("etcd-3.5" if CONTROL else "etcd") / "notes.txt"
        own.parent.mkdir(parents=True)
        own.write_text("mine")
        cluster.start(*STORES)
        wait_for(
            lambda: cluster.metric("store-1", "store_serving") == 1
            or cluster.nodes["store-1"].poll() is not None,
            15,
        )
        return (
            own.exists(),
            f"the user's {own.parent.name}/ is {'still there' if own.exists() else 'gone'}",
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O20")
def test_a_node_restarts_where_sigchld_is_blocked():
    """A supervisor must restart its node although its own parent had SIGCHLD blocked.

    With --control, no signal is blocked.
    """

    def trial(cluster):
        blocked = set() if CONTROL else {signal.SIGCHLD}
        cluster.start(
            "collector-1", preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, blocked)
        )
        need(
            wait_for(lambda: "started" in cluster.log("collector-1"), 10), "the node did not start"
        )
        time.sleep(1)
        os.kill(family(cluster.nodes["collector-1"].pid)[1], signal.SIGKILL)
        back = wait_for(lambda: cluster.log("collector-1").count("started") == 2, 8)
        return back, (
            "the node is back"
            if back
            else (
                "not back after 8 s, and the supervisor's status is"
                f" {cluster.nodes['collector-1'].poll()}"
            )
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O23")
def test_a_node_runs_on_a_terminal_with_tostop():
    """A node that is started by hand must run, also on a terminal with `stty tostop`.

    With --control, the terminal is left as it is.
    """

    def trial(cluster):
        ours, theirs = os.openpty()
        if not CONTROL:
            modes = termios.tcgetattr(theirs)
            modes[3] |= termios.TOSTOP
            termios.tcsetattr(theirs, termios.TCSANOW, modes)
        cluster.start(
            "collector-1",
            stdout=theirs,
            stderr=theirs,
            start_new_session=True,
            preexec_fn=lambda: fcntl.ioctl(theirs, termios.TIOCSCTTY, 0),
        )
        supervisor = cluster.nodes["collector-1"].pid
        said = b""

        def is_stopped():
            return any("T" in states_of(node) for node in children(supervisor))

        def has_written():
            """It is a write to the terminal that stops it."""
            nonlocal said
            while select.select([ours], [], [], 0)[0]:
                said += os.read(ours, 4096)
            return b"started" in said

        def is_serving():
            return (
                has_written()
                and cluster.metric("collector-1", "collector_disk_failing") is not None
            )

        need(
            wait_for(lambda: is_stopped() or is_serving(), 60), "it neither answers nor is stopped"
        )
        answers = is_serving()
        return answers, (
            "the node answers"
            if answers
            else "the node is stopped, and its supervisor is in the foreground"
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O3")
def test_a_node_restarts_although_nobody_reads_its_log():
    """A supervisor must restart its node although nobody reads its log any more.

    That is so once the `ssh` without a terminal, or the `tee`, that it was started with has
    ended. With --control, the reader stays.
    """

    def trial(cluster):
        reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        try:
            cluster.start("host-1", stdout=reader.stdin, stderr=reader.stdin).start().serving()
            need(
                wait_for(lambda: cluster.metric("host-1", "") is not None, 10),
                "host-1 did not start",
            )
            if not CONTROL:
                reader.kill()
            run = cluster.run("match", "--segments=8", "--wait=8").on_air()
            time.sleep(2)
            supervisor = cluster.nodes["host-1"]
            need(supervisor.poll() is None, "the supervisor had ended before the fault")
            os.kill(family(supervisor.pid)[1], signal.SIGKILL)
            need(run.finish().status in (0, 1), run.said)
        finally:
            reader.kill()
            reader.wait()
        status, silent = supervisor.poll(), silent_hosts(run.json)
        fate = "runs" if status is None else f"ended with {status}"
        return (
            status is None and not silent,
            f"the supervisor {fate}; {run.verdict}; silent hosts: {silent}",
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O35")
def test_a_host_starts_on_the_copy_of_its_label():
    """A bad sector makes a host's node.json unreadable. Its copy is sound, so the host must
    start.

    With --control, the sector is good.
    """

    def trial(cluster):
        cluster.start().serving()
        need(wait_for(lambda: "started" in cluster.log("host-1"), 10), "the host did not start")
        cluster.stop("host-1")
        cluster.start("host-1", prefix=bad_sector(cluster.data("host-1") / "node.json"))
        run = cluster.run("run", "--segments=1", "--wait=10").finish()
        status = cluster.nodes["host-1"].poll()
        return run.status == 0, f"the supervisor's status: {status}; the run: {run.verdict}"

    conclude(*trial(small_cluster(1, FORTY_PHONES)))


@fault_case("M506")
def test_members_serve_under_a_limit_on_address_space():
    """The store must serve under `ulimit -v`: of 2, 4 and 8 GiB, one for each member."""
    cluster = Cluster(1)
    for member, gib in zip(STORES, (2, 4, 8)):
        cluster.start(member, prefix=["prlimit", f"--as={gib << 30}"])
    conclude(cluster.serves(40), "".join(cluster.log(member)[-300:] for member in STORES))
