"""Reports survive full, hanging and damaged disks."""

import contextlib
import json
import re
import shutil
import sqlite3
import subprocess
import sys
import time

from cases.harness.case import (
    BUG,
    CONTROL,
    RIGHT,
    TMP,
    Unsure,
    conclude,
    enter_namespaces,
    need,
    wait_for,
)
from cases.harness.cluster import COLLECTORS, FORTY_PHONES, FOUR_PHONES, small_cluster
from cases.harness.commands import call, rows, run_id
from cases.harness.lab import LabCluster, flip, on
from cases.harness.processes import states_of
from cases.harness.sectors import bad_sector
from cases.harness.shim import shim_environment
from cases.marks import fault_case
from promises.faults import Fault, Kind


@fault_case("B262")
def test_a_collector_with_a_full_log_erases_a_run():
    """A running collector's disk fills while its log holds pages that its file lacks. A small
    run then expires, and the collector must erase it.

    With --control, the disk keeps its room.
    """
    VOLUME = TMP / "volume"
    REPORTS = VOLUME / "data/reports.db"
    SHORT = "--segments=1", "--set=segment_ms=250"

    def ask(query):
        with contextlib.closing(sqlite3.connect(f"file:{REPORTS}?mode=ro", uri=True)) as database:
            return [value for (value,) in database.execute(query)]

    def holds(run):
        return run in [f"{id % 2**64:016x}" for id in ask("SELECT id FROM runs")]

    def trial(cluster):
        cluster.start("collector-1", data=REPORTS.parent)
        cluster.start().serving().run("first", *SHORT).result()
        for later in range(3):
            cluster.run(f"later-{later}", *SHORT).result()
        need(wait_for(lambda: holds(run_id("first")), 60), "it never had the run")
        need(
            4096 * ask("PRAGMA page_count")[0] > REPORTS.stat().st_size, "its log has no new pages"
        )
        if not CONTROL:
            with contextlib.suppress(OSError):
                (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).total))
        cluster.run("last", *SHORT).result()
        need(run_id("first") not in cluster.runs(), "it has not expired")
        erased = wait_for(lambda: not holds(run_id("first")), 30, 0.5)
        return erased, f"erased: {erased}; {shutil.disk_usage(VOLUME).free} bytes are free"

    enter_namespaces()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: "127.105.62.1")))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("J14")
def test_a_full_collector_starts_after_an_upgrade():
    """A collector whose disk is full is upgraded. It must start, since it may hold the last
    copy of a report, and its label must then keep the earlier release out.
    """
    NAME = "collector-1"
    VOLUME = TMP / "volume"
    LABEL = VOLUME / "node.json"

    def starts(cluster):
        node = cluster.start(NAME, data=VOLUME).nodes[NAME]

        def answers():
            return cluster.metric(NAME, "collector_disk_failing") is not None

        need(wait_for(lambda: answers() or node.poll() is not None, 30), "it hangs")
        return node.poll() is None

    def trial(cluster):
        need(starts(cluster), "it does not start with room")
        cluster.stop(NAME)
        label = json.loads(LABEL.read_text())
        LABEL.write_text(json.dumps({"format": 3, "cluster": label["cluster"], "node": NAME}))
        (VOLUME / "node-copy.json").unlink()
        with contextlib.suppress(OSError), (VOLUME / "ballast").open("wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(4096))
        return starts(cluster) and json.loads(LABEL.read_text()) == label, cluster.log(NAME)

    enter_namespaces()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(small_cluster(1, FOUR_PHONES, supervised=False)))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("O10")
def test_a_collector_on_a_live_backup_catches_up():
    """A collector that starts on a backup which was made while it ran must catch up in full.

    The backup copies reports.db first, and its log after SQLite's next checkpoint, as `tar` or
    `rsync` do when the file is large or the collector busy. With --control, it copies them at
    once.
    """
    NODE = "collector-1"

    def trial(cluster):
        cluster.start().serving()
        options = ["--segments=700", "--set=segment_ms=50", "--set=plan_ahead=100", "--force"]
        match = cluster.run("match", *options).on_air()
        run, database, backup = run_id("match"), cluster.data(NODE) / "reports.db", TMP / "backup"

        def await_checkpoint():
            size = database.stat().st_size
            need(wait_for(lambda: database.stat().st_size > size, 30), "there was no checkpoint")
            time.sleep(1)

        await_checkpoint()
        shutil.copytree(cluster.data(NODE), backup, ignore=shutil.ignore_patterns("*-wal", "*-shm"))
        if not CONTROL:
            await_checkpoint()
        for suffix in ("-shm", "-wal"):
            shutil.copy(f"{database}{suffix}", backup)
        need(match.finish().json.get("unreported") == 0, f"the run was {match.verdict}")
        need(cluster.run("second", "--segments=2").finish().status in (0, 1), "a run failed")

        cluster.stop(NODE)
        cluster.wipe(NODE)
        shutil.copytree(backup, cluster.data(NODE))
        before = len(cluster.log(NODE))
        cluster.start()
        need(wait_for(lambda: "caught up" in cluster.log(NODE)[before:], 20), "it did not catch up")
        need(cluster.run("third", "--segments=2").finish().status in (0, 1), "a run failed")
        print(
            f"{NODE} said that it had caught up, and found damage:"
            f" {'damaged' in cluster.log(NODE)[before:]}"
        )

        cluster.kill("collector-2", "collector-3")
        cluster.wipe("collector-2", "collector-3")
        cluster.start()
        time.sleep(5)
        fetched = cluster.fetch("again", "--run", run, "--wait=8")
        lost = fetched.json.get("unreported")
        need(lost is not None, fetched.said)
        return (
            lost == 0,
            f"once the other two were replaced, {lost} of 28000 acknowledged outcomes were gone",
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O15")
def test_one_flipped_bit_erases_no_run():
    """One flipped bit on one collector's disk must not make all three erase a run that the
    cluster lists.

    With --control, collector-1 is restarted with no bit flipped.
    """

    def trial(cluster):
        cluster.start().serving()
        for name in ("earlier-1", "earlier-2", "earlier-3", "earlier-4", "match"):
            need(
                cluster.run(name, "--segments=1").finish().json.get("unreported") == 0,
                "a run failed",
            )
        whole = call("export", "match").stdout

        cluster.stop("collector-1")
        file = cluster.data("collector-1") / "expired-runs"
        if not CONTROL:
            content = bytearray(file.read_bytes())
            content[-10] ^= 1
            file.write_bytes(content)
        cluster.start("collector-1")
        time.sleep(2)

        run = run_id("match")
        need(run in cluster.runs(), "the run is not listed")
        fetched = cluster.fetch("again", "--run", run, "--wait=4")
        lost = fetched.json.get("unreported")
        need(lost is not None, fetched.said)
        return (
            call("export", "again").stdout == whole,
            f"listed, and fetched as {fetched.verdict}: {lost} of 40 outcomes are gone",
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O32")
def test_a_host_serves_again_after_a_full_disk():
    """A host's disk is full for a few seconds between runs, while it erases an old run from its
    spool. Once there is room again, the cluster must serve runs.

    With --control, the disk is never full.
    """
    SHORT = ("--segments=1", "--wait=10")

    def trial(cluster):
        disk = cluster.data("host-1")
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "disk", disk], check=True)
        cluster.start().serving()
        need(cluster.run("first", *SHORT).finish().status == 0, "no first run")
        # The host erases the first run only when this collector is back.
        cluster.stop("collector-3")
        need(cluster.run("second", *SHORT).finish().status == 0, "no second run")

        with contextlib.suppress(OSError):
            (disk / "filler").write_bytes(bytes(0 if CONTROL else 20 << 20))
        cluster.start()
        wait_for(lambda: "is full" in cluster.log("host-1"), 6)
        (disk / "filler").unlink()

        time.sleep(5)
        run = cluster.run("third", *SHORT).finish()
        return run.status == 0, f"5 s after the disk was freed, status {run.status}: {run.verdict}"

    enter_namespaces()
    conclude(*trial(small_cluster(1, FORTY_PHONES)))


@fault_case("O36")
def test_a_bad_first_sector_is_set_aside():
    """The first sector of a database is unreadable: a member's ledger, a collector's reports,
    and a run's outcomes and plans. Each must be set aside and filled again, as for any other
    sector.

    With --control, the sectors are good.
    """

    def trial(cluster):
        need(cluster.start().serving().run("first", "--segments=1").finish().status == 0, "no run")
        wrong = []
        for file in ("outcomes.db", "plans.db"):
            need(cluster.fetch(f"bad-{file}").status == 0, "no copy")
            copy = TMP / f"bad-{file}"
            fetch = cluster.launch("report", copy, prefix=bad_sector(copy / file)).finish()
            if fetch.status != 0:
                wrong.append(f"a fetch does not mend {file}")
        for name, file in (("store-1", "ledger.db"), ("collector-1", "reports.db")):
            cluster.stop(name)
            cluster.start(name, prefix=bad_sector(cluster.data(name) / file))
        cluster.serves(15)
        run = cluster.run("second", "--segments=1").finish()
        wrong += [line for line in run.said.splitlines() if "Starting although" in line]
        return run.status == 0 and not wrong, f"{run.verdict}; {'; '.join(wrong)}"

    conclude(*trial(small_cluster(1, FORTY_PHONES)))


def erase_a_run_with(room):
    VOLUME = TMP / "volume"
    REPORTS = VOLUME / "data/reports.db"
    LONG = "--segments=2000", "--set=segment_ms=5", "--set=plan_ahead=2000", "--set=spread_ms=0"
    SHORT = "--segments=1", "--set=segment_ms=250"

    def holds(run):
        with contextlib.closing(sqlite3.connect(f"file:{REPORTS}?mode=ro", uri=True)) as database:
            return run in [
                f"{id % 2**64:016x}" for (id,) in database.execute("SELECT id FROM runs")
            ]

    def trial(cluster):
        cluster.start("collector-1", data=REPORTS.parent)
        cluster.start().serving().run("long", *LONG, "--force").result()
        for later in range(3):
            cluster.run(f"later-{later}", *SHORT).result()
        cluster.stop("collector-1")  # That empties its log, which would else lend up to 4 MB.
        need(REPORTS.stat().st_size > 1.5 * room, "the run is too small")
        if not CONTROL:
            (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).free - room))
        cluster.start("collector-1", data=REPORTS.parent)
        cluster.run("last", *SHORT).result()
        need(run_id("long") not in cluster.runs(), "it has not expired")
        erased = wait_for(lambda: not holds(run_id("long")), 10, 0.5)
        failing = cluster.metric("collector-1", "collector_disk_failing")
        free = shutil.disk_usage(VOLUME).free
        return (
            erased,
            f"erased: {erased}; collector_disk_failing is {failing}; {free} bytes are free",
        )

    enter_namespaces()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(small_cluster(8, FORTY_PHONES, place=lambda name: "127.105.51.1")))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("O51")
def test_a_nearly_full_collector_erases_a_run():
    """A collector's disk has less room than a run takes when that run expires. The collector
    must erase it, and not fill its disk for good in the attempt.

    With --control, the disk keeps its room.
    """
    erase_a_run_with(room=700_000)


@fault_case("O51b")
def test_a_collector_with_no_room_at_all_erases_a_run():
    erase_a_run_with(room=0)


@fault_case("R13")
def test_a_bad_spool_header_costs_no_report():
    """One wrong bit in a spool's header costs all its unsent reports, though each is whole."""
    # The lab's first flip strikes the format number.
    FAULTS = on(COLLECTORS, Kind.KILL, 0.3, 10) + on("host-1", Kind.FLIP, 8.6, 9)

    def trial():
        cluster = LabCluster(2).start()
        verdict = cluster.rehearse("run", FAULTS, "--segments=12", wait_s=8)
        log = (TMP / "nodes" / "host-1" / "log").read_text()
        print(*re.findall(r"\d+ reports were saved from it", log), "|", *verdict["reasons"])
        present = {row.segment for row in rows("run") if row.phone == 0 and row.layer > 0}
        lost = set(range(7)) - present
        print(f"of the 7 batches that host-1 had synced, lost: {len(lost)}")
        return BUG if lost else RIGHT

    sys.exit(trial())


@fault_case("R15")
def test_a_hanging_spool_holds_back_no_newer_report():
    """While a host's disk hangs, one older unsent report keeps all newer ones from the
    collectors.
    """
    FAULTS = (
        on(COLLECTORS, Kind.KILL, 2.6, 5.0)
        + on("host-1", Kind.STALL, 3.9, 14.7)
        + on("host-1", Kind.POWER, 14.6, 15)
    )

    def trial():
        cluster = LabCluster(2, FAULTS).start()
        verdict = cluster.rehearse("run", FAULTS, "--segments=18", wait_s=8)
        print(f"{verdict['verdict']}.", *verdict["reasons"])
        played = {row.segment for row in rows("run") if row.phone == 0 and row.layer > 0}
        lost = set(range(4, 12)) - played
        print(f"of the 8 batches that host-1 sealed with all collectors up, lost: {len(lost)}")
        return BUG if lost else RIGHT

    sys.exit(trial())


@fault_case("R16")
def test_full_collectors_serve_what_they_acknowledged():
    """Collectors that start again on full disks serve nothing of what they have acknowledged."""

    def trial():
        cluster = LabCluster(2, on(COLLECTORS, Kind.FULL, 0, 0)).start()
        cluster.rehearse("first", [], "--segments=4")
        run = f"--run={run_id('first')}"
        with contextlib.ExitStack() as full:
            for name in COLLECTORS:
                full.enter_context(cluster.lab.nodes[name].disk.full())
            before = cluster.fetched("before", run)
            for name in COLLECTORS:
                with cluster.killed(name):
                    pass
            after = cluster.fetched("after", run, wait_s=10)
        print(
            f"outcomes that full collectors do not give: {before['unreported']} of 1600; after a"
            f" restart: {after['unreported']}"
        )
        return BUG if before["unreported"] or after["unreported"] else RIGHT

    sys.exit(trial())


@fault_case("R6")
def test_a_bad_list_in_a_spool_does_not_make_the_host_spin():
    """After one wrong bit in a spool's list of segments, the host spins for ever, and `run`
    refuses.
    """

    def is_at_rest(pid):
        """A thread that spins is runnable at every look, however little CPU it gets."""
        awake = sum(time.sleep(0.01) or "R" in states_of(pid) for _ in range(100))
        return awake < 20

    def attempt(cluster, name):
        try:
            verdict = cluster.rehearse(name, [], "--segments=3", wait_s=8)
        except Unsure as refusal:
            print(f"{name}: {str(refusal).splitlines()[-1].replace(str(TMP), '')}")
            return False
        print(f"{name}: {verdict['verdict']}. {' '.join(verdict['reasons'])}")
        return verdict["unreported"] == 0

    def trial():
        cluster = LabCluster(2).start()
        cluster.rehearse("first", [], "--segments=3")
        with cluster.killed("host-1"):
            # Every stretch moves up by one, so the last ends just past the greatest number.
            flip(cluster.data("host-1") / "spool.db", "SELECT segments FROM writers", 2, 0x01)
        time.sleep(5)
        served = attempt(cluster, "next-run")
        with cluster.killed("host-1"):
            pass
        time.sleep(5)
        rests = wait_for(lambda: is_at_rest(cluster.lab.nodes["host-1"].pids()[0]), 30)
        print(
            f"the next run was served: {served}; idle host-1 comes to rest after a restart: {rests}"
        )
        return RIGHT if served and rests else BUG

    sys.exit(trial())


@fault_case("R8")
def test_a_kill_during_a_sync_leaves_the_run_whole():
    """A host is killed while it syncs a report. Nothing is lost, yet the run stays `incomplete`."""
    HOSTS = 6
    # Segment 2 is sealed at 4.25 s. Hosts 1 to 5 die 15 ms apart, and start again 2 s later.
    KILLS = [
        Fault(f"host-{n + 1}", Kind.KILL, 4.245 + 0.015 * n, 6.3 + 0.2 * n)
        for n in range(HOSTS - 1)
    ]

    def trial():
        cluster = LabCluster(HOSTS)
        for fault in KILLS:
            cluster.lab.nodes[fault.node].disk.environment = shim_environment(SYNC_MS=50)
        cluster.start().rehearse("run", KILLS, "--segments=11", wait_s=8)
        verdict = cluster.fetched("run", wait_s=5)
        print(f"{verdict['verdict']}. {' '.join(verdict['reasons'])}")
        print(
            f"killed hosts whose gap stays unreported: {len(verdict['unreported_hosts'])} of"
            f" {len(KILLS)}"
        )
        return BUG if verdict["unreported"] or verdict.get("hosts_gone") else RIGHT

    sys.exit(trial())
