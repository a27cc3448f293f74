"""A fetch gets all that there is, and calls only a whole run collected."""

import contextlib
import os
import shutil
import socket
import sqlite3
import subprocess
import sys
import threading
import time

from cases.harness.case import (
    BUG,
    CONTROL,
    DATA,
    EXAMPLES,
    PROGRAM,
    RIGHT,
    TMP,
    conclude,
    enter_namespaces,
    finish,
    need,
    wait_for,
)
from cases.harness.cluster import (
    COLLECTORS,
    FORTY_PHONES,
    FOUR_PHONES,
    STORES,
    TOWERS,
    TWO_GROUPS,
    small_cluster,
)
from cases.harness.commands import call, faults, rows, run_id
from cases.harness.lab import LabCluster, flip, on
from cases.harness.runs import Command, Run
from cases.marks import fault_case
from promises.faults import Kind


@fault_case("B20")
def test_a_fetch_with_few_plans_makes_no_run_whole():
    """A fetch that got few of a run's plans, since the store lacked the run just then, must not
    make it whole. The members were started before their volumes were mounted, as the journal
    allows.

    With --control, that fetch is left out.
    """
    SEGMENTS = 20
    SHORT = "--set=segment_ms=250"
    ADDRESS = f"127.105.20.{os.getpid() % 250 + 1}"

    def plans_in(run):
        with contextlib.closing(sqlite3.connect(TMP / run / "plans.db")) as database:
            return database.execute("SELECT count(*) FROM plans").fetchone()[0]

    def trial(cluster):
        cluster.start().serving()
        cluster.run("match", f"--segments={SEGMENTS}", SHORT).on_air().kill()
        run = run_id("match")

        def stored(name):
            return sum(run in key for key in cluster.ledger(name))

        need(wait_for(lambda: all(stored(n) == SEGMENTS for n in STORES), 20), "plans are missing")
        time.sleep(4)
        cluster.stop(*STORES)
        for name in STORES:
            cluster.start(name, data=TMP / "unmounted" / name)
        cluster.serving()
        if not CONTROL:
            fetched = cluster.fetch("match", "--wait=5")
            print(f"the fetch: {fetched.verdict}, and it said {fetched.said!r}")
        for name in STORES:
            cluster.stop(name)
            cluster.start(name).serving()
        need(wait_for(lambda: run in cluster.runs(), 10, 0.5), "the run did not come back")
        collected = cluster.runs()[run]["collected"]
        for later in range(4):
            cluster.run(f"later-{later}", "--segments=1", SHORT).result()
        cluster.run("last", "--segments=1", SHORT).result()
        left = max(map(stored, STORES))
        return (
            max(left, plans_in("match")) == SEGMENTS,
            (
                f"collected: {collected}; of {SEGMENTS} committed plans the directory has "
                f"{plans_in('match')}, and the ledgers have {left}"
            ),
        )

    conclude(*trial(small_cluster(1, FORTY_PHONES, place=lambda name: ADDRESS)))


@fault_case("B23")
def test_a_listed_run_has_its_reports_after_a_restore():
    """The three members are lost, and restored from a backup while the collectors keep their
    disks. A run that the cluster then lists must have its reports.

    With --control, the collectors are restored too.
    """
    ADDRESS = f"127.105.23.{os.getpid() % 250 + 1}"
    SHORT = "--segments=2", "--set=segment_ms=250"

    def trial(cluster):
        cluster.start().serving()
        cluster.run("first", *SHORT).result()
        cluster.stop()
        shutil.copytree(TMP / "data", TMP / "backup")
        cluster.start().serving()
        for later in range(4):
            cluster.run(f"later-{later}", *SHORT).result()
        time.sleep(1)
        lost = STORES + (COLLECTORS if CONTROL else ())
        cluster.stop(*lost)
        cluster.wipe(*lost)
        for name in lost:
            shutil.copytree(TMP / "backup" / name, cluster.data(name))
        cluster.start().serving()
        if run_id("first") not in cluster.runs():
            return True, "it is not listed"
        fetched = cluster.fetch("again", "--run", run_id("first"), "--wait=3")
        gone = fetched.json.get("unreported")
        need(gone is not None, fetched.said)
        return gone == 0, f"listed, and {gone} of 80 outcomes are gone"

    conclude(*trial(small_cluster(1, FORTY_PHONES, place=lambda name: ADDRESS)))


@fault_case("B321")
def test_a_fetch_ends_when_all_reports_are_in():
    """After a calm run two collectors come back on empty disks, and the third stays down. Hosts
    and towers still have every report, so a fetch must end when they are in, well before its
    `--wait`.

    With --control, the two keep their disks.
    """
    enter_namespaces()
    cluster = small_cluster(2, DATA / "one-group.toml").start().serving()
    run = cluster.run("run", "--segments=4", "--wait=10").on_air()
    need(run.result()["verdict"] == "kept", f"the run itself was {run.verdict}")
    time.sleep(1)
    cluster.kill(*COLLECTORS)
    if not CONTROL:
        cluster.wipe(*COLLECTORS[:2])
    cluster.start(*COLLECTORS[:2])
    time.sleep(5)
    began = time.monotonic()
    fetch = cluster.fetch("fetched", "--wait=25")
    took = time.monotonic() - began
    conclude(fetch.verdict == "kept" and took < 15, f"{fetch.verdict} after {took:.0f} s of 25")


@fault_case("J13")
def test_a_write_off_frees_a_run_whose_towers_are_lost():
    """Both towers are lost on air, with their disks, and every host reports. A write-off must
    let the cluster forget the run, as it does when a host owes reports.
    """

    def trial(cluster):
        run = cluster.start().serving().run("match", "--segments=8").on_air()
        cluster.kill(*TOWERS)
        run.kill()
        time.sleep(12)
        fetched = cluster.fetch("match", "--wait=5", "--write-off=host-1")
        need(cluster.runs()[run_id("match")]["collected"], f"not collected: {fetched.said}")
        cluster.wipe(*TOWERS)
        cluster.start()
        for later in range(4):
            cluster.run(f"later-{later}", "--segments=1", "--set=segment_ms=250").result()
        listed = run_id("match") in cluster.runs()
        return not listed, f"listed after four more runs: {listed}"

    conclude(*trial(small_cluster(1, FOUR_PHONES)))


@fault_case("O16")
def test_simultaneous_write_offs_are_all_remembered():
    """Write-offs that are given at the same time must all be remembered, or be refused.

    With --control, they are given one after another.
    """
    HOSTS = [f"host-{number}" for number in range(1, 5)]

    def trial(cluster):
        cluster.start().serving()
        run = cluster.run("match", "--segments=3", "--wait=4").on_air()
        cluster.kill(*HOSTS)
        need(run.finish().verdict == "incomplete", f"the run was {run.verdict}")
        cluster.stop()

        tries, forgotten = 10, 0
        for number in range(tries):
            copy = shutil.copytree(TMP / "match", TMP / f"copy-{number}")
            commands = {}
            for host in HOSTS:
                commands[host] = Command("report", copy, "--write-off", host)
                if CONTROL:
                    commands[host].finish()
            done = [
                host for host, command in commands.items() if "verdict" in command.finish().json
            ]
            owing = Command("report", copy.name).finish(100).json["unreported_hosts"]
            forgotten += any(host in owing for host in done)
        return (
            forgotten == 0,
            f"a write-off that ended with a verdict was forgotten in {forgotten} of {tries} tries",
        )

    conclude(*trial(small_cluster(len(HOSTS), FORTY_PHONES)))


@fault_case("O21")
def test_a_fetched_run_on_air_can_be_replaced():
    """Once a long run on air has been fetched, a new run must be able to replace it.

    With --control, its segments last a minute, so no plan is added during a fetch. --ms=N gives
    another length.
    """
    TRIES = 3

    def trial(cluster):
        length = next(
            (word[5:] for word in sys.argv if word.startswith("--ms=")), 60000 if CONTROL else 20
        )
        cluster.start().serving()
        # The large plan_ahead only saves waiting for 5,000 segments.
        options = [
            "--segments=100000",
            f"--set=segment_ms={length}",
            "--set=plan_ahead=5010",
            "--best-effort",
        ]
        cluster.run("long", *options).on_air(100).kill()
        for number in range(TRIES):
            fetch = cluster.fetch("long", "--wait=1")
            need("verdict" in fetch.json, fetch.said)
            run = cluster.run(f"next-{number}", "--replace", "--segments=1").finish()
            if run.status != 4:
                return True, f"replaced after {number + 1} fetches"
            need("nobody has collected" in run.verdict, run.verdict)
        with contextlib.closing(sqlite3.connect(TMP / "long/plans.db")) as plans:
            (copied,) = plans.execute("SELECT count(*) FROM plans").fetchone()
        return False, f"after {TRIES} fetches, with {copied} plans in the directory: {run.verdict}"

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O24")
def test_a_fetch_with_no_wait_still_copies():
    """With --wait 0, a fetch must still copy what the collectors hold.

    With --control, it is --wait 1.
    """

    def trial(cluster):
        run = cluster.start().serving().run("match", "--segments=4").finish()
        need(run.json.get("unreported") == 0, run.verdict)
        fetched = [
            cluster.fetch(f"again-{number}", f"--wait={int(CONTROL)}") for number in range(120)
        ]
        lacking = [fetch.json.get("unreported") for fetch in fetched]
        need(None not in lacking, fetched[0].said)
        return (
            not any(lacking),
            (
                f"{sum(map(bool, lacking))} of 120 fetches lacked outcomes, at most"
                f" {max(lacking)} of 160"
            ),
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O34")
def test_a_whole_directory_makes_a_restored_run_collected():
    """Every node is restored from a backup that was made before a late host had reported. The
    run's directory has had the run whole since. A fetch into it must make the run collected
    again.

    With --control, the backup is made after the host has reported.
    """

    def trial(cluster):
        run = cluster.start().serving().run("run", "--segments=4").on_air()
        if CONTROL:
            run.finish()
        run.at(2.5)
        cluster.stop("host-2")
        shutil.copytree(cluster.data("host-2"), TMP / "backup/host-2")
        run.kill()
        run.at(6)
        cluster.stop("collector-1", "collector-2", "collector-3")
        cluster.stop()
        shutil.copytree(TMP / "data", TMP / "backup", dirs_exist_ok=True)
        need(cluster.start().serving().fetch("run", "--wait=10").status == 0, "it was not kept")

        cluster.stop()
        shutil.rmtree(TMP / "data")
        shutil.copytree(TMP / "backup", TMP / "data")
        cluster.start().serving()
        fetches = [cluster.fetch("run", "--wait=3") for _ in range(2)]
        (listed,) = cluster.runs().values()
        return listed["collected"], f"{fetches[-1].verdict}; it said: {fetches[-1].said.strip()}"

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O38")
def test_a_later_empty_disk_leaves_the_run_kept():
    """host-2 is killed in the first segment of a run, which is `kept`. Later it gets an empty
    disk, and the cluster is switched off and on twice. A fetch must leave the run's directory
    `kept`.

    With --control, the cluster is switched off and on only once. --old=PROGRAM makes the run
    with that release instead, such as 0.3.0, and upgrades with every disk as it was.
    """
    OLD = next((word[6:] for word in sys.argv if word.startswith("--old=")), None)

    def reboot(cluster):
        """After a real one, the towers' saved clocks are void too."""
        cluster.stop()
        for name in TOWERS:
            (cluster.data(name) / "run.clock").unlink(missing_ok=True)
        cluster.start().serving()
        time.sleep(2)

    def trial(cluster):
        cluster.program = OLD or PROGRAM
        run = cluster.start().run("run", "--segments=5", faults((0.3, "kill", "host-2", 1)))
        need(run.result()["verdict"] == "kept", "the run was not kept")
        cluster.program = PROGRAM
        if not OLD:
            cluster.stop("host-2")
            cluster.wipe("host-2")
        for _ in range(1 if CONTROL else 2):
            reboot(cluster)
        after = cluster.fetch(TMP / "run", "--wait=1")
        return after.status == 0, f"kept, and now {after.verdict} {after.json['reasons']}"

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O4")
def test_fetching_one_run_erases_no_other():
    """Fetching a late host's reports of one run must not erase another that the cluster still
    lists.

    With --control, that fetch is left out.
    """

    def trial(cluster):
        cluster.start().serving()
        late = cluster.run("late", "--segments=4", "--wait=5").on_air()
        time.sleep(3)
        cluster.kill("host-2")
        need(late.finish().verdict == "incomplete", f"the first run was {late.verdict}")
        cluster.start("host-2")
        time.sleep(3)
        for name in ("match", "later-1", "later-2", "later-3"):
            need(cluster.run(name, "--segments=2").finish().status in (0, 1), "a run failed")
        if not CONTROL:
            need(
                cluster.fetch("late").json.get("unreported") == 0, "host-2 did not explain its gap"
            )
        time.sleep(1)

        run = run_id("match")
        if run not in cluster.runs():
            return True, "the cluster does not say that it keeps the run"
        fetched = cluster.fetch("again", "--run", run, "--wait=5")
        lost = fetched.json.get("unreported")
        need(lost is not None, fetched.said)
        return (
            lost == 0,
            f"listed, and fetched as {fetched.verdict}: {lost} of 80 outcomes are gone",
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O50")
def test_foreign_directories_push_no_run_out():
    """`report DIR --cluster` is given four directories of runs that this cluster never had. The
    cluster's only run must stay on it, since it is one of its last four.

    With --control, only three are given.
    """
    SHORT = "--segments=1", "--force"

    def trial(cluster):
        cluster.start().serving().run("own", *SHORT).result()
        need(cluster.runs()[run_id("own")]["collected"], "it was not collected")
        for number in range(3 if CONTROL else 4):
            Run(f"local-{number}", FORTY_PHONES, *SHORT, "--hosts=1").result()
            cluster.fetch(f"local-{number}", "--wait=1")
        time.sleep(1)
        again = cluster.fetch("again", "--run", run_id("own"), "--wait=10")
        return (
            again.json.get("unreported") == 0,
            f"a fetch of the cluster's only run: {again.verdict}",
        )

    conclude(*trial(small_cluster(1, FORTY_PHONES)))


@fault_case("O53")
def test_a_full_disk_ends_a_fetch_with_status_4():
    """The operator's disk fills during a fetch into a directory that has every plan and lacks
    reports. `report --cluster --wait 2` must name the full disk and end with status 4.

    With --control, the disk has room, and the fetch must end with a verdict.
    """
    VOLUME = TMP / "volume"
    SEGMENTS = 300
    LIMIT_S = 25

    def plans_in(run):
        with contextlib.closing(
            sqlite3.connect(f"file:{run}/plans.db?mode=ro", uri=True)
        ) as database:
            return database.execute("SELECT count(*) FROM plans").fetchone()[0]

    def trial(cluster):
        sizes = f"--segments={SEGMENTS}", f"--set=plan_ahead={SEGMENTS}", "--set=segment_ms=20"
        run = cluster.start().serving().run("volume/run", *sizes, "--force").on_air()
        need(wait_for(lambda: plans_in(run.out) == SEGMENTS, 20), "the plans were not copied")
        run.kill()
        need(cluster.fetch("elsewhere").json.get("unreported") == 0, "the cluster lacks reports")
        if not CONTROL:
            (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).free - 40_000))
        fetch = cluster.launch("report", run.out, "--wait=2").finish(LIMIT_S)
        status = fetch.status
        fetch.kill()
        if status is None:
            return False, f"it has not ended after {LIMIT_S} s, and said: {fetch.said[-300:]}"
        return status in ((0, 1) if CONTROL else (4,)), f"status {status}: {fetch.verdict}"

    enter_namespaces()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(small_cluster(3, FORTY_PHONES, place=lambda name: "127.105.53.1")))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("O54")
def test_a_failed_mend_loses_no_rows():
    """One report in a run's directory is damaged, and the fetch that would mend it meets a full
    disk. The directory must still give the rows that it gave before.

    With --control, the disk has room.
    """
    VOLUME = TMP / "volume"
    RUN = VOLUME / "run"

    def flip_a_bit(file):
        with contextlib.closing(sqlite3.connect(f"file:{file}?immutable=1", uri=True)) as database:
            query = "SELECT bytes FROM reports JOIN writers ON writer = number"
            (batch,) = database.execute(query + " WHERE segment = 2 AND host = 0").fetchone()
        content = bytearray(file.read_bytes())
        content[content.index(batch) + len(batch) // 2] ^= 1
        file.write_bytes(content)

    def trial(cluster):
        cluster.start().serving().run("volume/run", "--segments=4").result()
        flip_a_bit(RUN / "outcomes.db")
        before = len(list(rows(RUN)))
        need(0 < before < 160, f"the damage left {before} of 160 rows")
        if not CONTROL:
            (VOLUME / "other-files").write_bytes(bytes(shutil.disk_usage(VOLUME).free - 8192))
        fetch = cluster.fetch("volume/run", "--wait=2")
        need(fetch.status is not None, "the fetch did not end")
        (VOLUME / "other-files").unlink(missing_ok=True)
        after = len(list(rows(RUN)))
        said = call("export", RUN).stderr.strip()
        return after >= before, f"{before} rows before the fetch, and {after} after it: {said}"

    enter_namespaces()
    VOLUME.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "disk", VOLUME], check=True)
    try:
        conclude(*trial(small_cluster(2, FORTY_PHONES, place=lambda name: "127.105.54.1")))
    finally:
        subprocess.run(["umount", "--lazy", VOLUME])


@fault_case("O6", cores=6)
def test_a_fetch_copies_all_over_a_slow_link():
    """A fetch must copy all that the collectors hold, also over a link of 2 Mbit/s.

    With --control, the link has 50 Mbit/s.
    """
    BYTES_A_SECOND = (50e6 if CONTROL else 2e6) / 8
    # Cheap to decode, with outcomes that vary: 2.5 MB of reports.
    SCENARIO = """budget = 8
packet_bytes = 16
segment_ms = 100
segments = 300
video.layer_packets = [1, 1, 1]
coding.packets = [1, 1, 1]
group = [{ name = "all", phones = 40000, target_layer = 0, loss = 0.3 }]
"""
    line, carried = threading.Lock(), [0]

    def carry(source, sink, slow):
        with contextlib.suppress(OSError):
            while piece := source.recv(4096):
                if slow:
                    with line:
                        time.sleep(len(piece) / BYTES_A_SECOND)
                        carried[0] += len(piece)
                sink.sendall(piece)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def serve(listener, target):
        while True:
            near = listener.accept()[0]
            far = socket.create_connection(target)
            for way in ((near, far, False), (far, near, True)):
                threading.Thread(target=carry, args=way, daemon=True).start()

    def trial(cluster):
        (TMP / "crowd.toml").write_text(SCENARIO)
        cluster.start().serving()
        run = cluster.run("match", "--force", scenario=TMP / "crowd.toml").finish(80)
        need(run.json.get("unreported") == 0, f"the run was {run.verdict}")

        # The operator's copy of the layout leads to the collectors through one slow line.
        cluster.path = shutil.copytree(cluster.path, TMP / "afar")
        layout = (cluster.path / "cluster.toml").read_text()
        for name in COLLECTORS:
            port = cluster.places[name].port
            listener = socket.create_server((cluster.places["host-1"].address, port + 1000))
            threading.Thread(
                target=serve, args=(listener, (cluster.places["host-1"].address, port)), daemon=True
            ).start()
            layout = layout.replace(f"port = {port} ", f"port = {port + 1000} ")
        (cluster.path / "cluster.toml").write_text(layout)

        began = time.monotonic()
        fetched = cluster.fetch("again")
        lacking = fetched.json.get("unreported")
        need(lacking is not None, fetched.said)
        print(fetched.said.splitlines()[-1])
        size = (TMP / "match" / "outcomes.db").stat().st_size
        return (
            lacking == 0,
            (
                f"after {time.monotonic() - began:.0f} s and {carried[0] / 1e6:.1f} MB, for a file"
                f" of {size / 1e6:.1f} MB: {fetched.verdict}, with {lacking} of 12000000 outcomes"
                " unreported"
            ),
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O9")
def test_a_fetch_of_nothing_collects_nothing():
    """A fetch that gets none of a run's acknowledged reports must not call the run collected.

    collector-3 is down during the run. Afterwards the hosts are switched off, collector-1 is
    replaced, and collector-2 is away during the fetch. With --control, collector-1 keeps its
    disk.
    """
    HOSTS = ["host-1", "host-2"]

    def trial(cluster):
        cluster.start().serving()
        match = cluster.run("match", "--segments=4").on_air()
        cluster.kill("collector-3")
        match.kill()
        time.sleep(7)
        cluster.await_reports()
        run = run_id("match")
        cluster.stop(*HOSTS, "collector-1", "collector-2")
        if not CONTROL:
            cluster.wipe("collector-1")
        cluster.start("collector-1", "collector-3")

        fetched = cluster.fetch("first-try", "--wait=8")
        lacking, collected = fetched.json.get("unreported"), cluster.runs()[run]["collected"]
        print(
            f"fetched: {fetched.verdict}, with {lacking} of 160 outcomes unreported; listed as"
            f" collected: {collected}"
        )
        if lacking == 0 or not collected:
            return True, "no run was called collected that was not"
        cluster.start()
        for number in range(4):
            need(
                cluster.run(f"later-{number}", "--segments=1").finish().status in (0, 1),
                "a run failed",
            )
        again = cluster.fetch("again", "--run", run, "--wait=5")
        return (
            False,
            (
                f"called collected with {160 - lacking} of 160 outcomes. Four runs later:"
                f" {again.verdict}"
            ),
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("R5")
def test_a_fetch_mends_a_damaged_batch():
    """A fetch does not mend a damaged batch, yet calls the run collected. The good copies then
    go.
    """
    BATCH = (
        "SELECT bytes FROM reports JOIN writers ON writers.number = writer WHERE segment = 0 AND"
        " host = 0"
    )

    def trial():
        cluster = LabCluster(2).start()
        operator = cluster.air("first", "--segments=6")
        time.sleep(4)
        operator.kill()
        time.sleep(5)
        run = run_id("first")
        flip(TMP / "first" / "outcomes.db", BATCH, 12, 0x01)

        fetched = cluster.fetched("first")
        print(
            f"fetched: {fetched.get('verdict') or fetched['error']},"
            f" {fetched.get('unreported')} unreported; listed as collected:"
            f" {cluster.runs()[run]['collected']}"
        )
        for number in range(4):
            cluster.rehearse(f"later-{number}", [], "--segments=1")
        again = cluster.fetched("first", wait_s=3)
        fresh = cluster.fetched("fresh", f"--run={run}", wait_s=3)
        print(f"four runs later, into a new directory: {fresh.get('verdict') or fresh['error']}")
        lost = min(again.get("unreported", 2400), fresh.get("unreported", 2400))
        print(f"acknowledged outcomes that no copy has any more: {lost}")
        return BUG if lost else RIGHT

    sys.exit(trial())


@fault_case("R7")
def test_run_waits_for_the_towers_records():
    """`run` says `broken` and calls the run collected while the towers' records are still on
    their way.
    """
    FAULTS = on(("host-1", "host-2"), Kind.KILL, 3.5, 6.5) + on(
        TOWERS, Kind.CUT, 0.5, 21, "collector"
    )

    def trial():
        cluster = LabCluster(2).start()
        operator = cluster.air("run", "--segments=10", wait_s=40)
        threads = cluster.strike(FAULTS, operator)
        first = operator.result()
        print(
            f"`run --wait 40` ended at {time.monotonic() - operator.zero:.0f} s of run time; the"
            " cut heals at 21 s"
        )
        cluster.tell("run", first)
        for thread in threads:
            thread.join()
        time.sleep(6)
        later = cluster.fetched("fresh")
        cluster.tell("fresh", later)
        print(
            f"the operator's verdict: {first['verdict']}; the same run fetched later:"
            f" {later['verdict']}"
        )
        return BUG if {first["verdict"], later["verdict"]} == {"broken", "kept"} else RIGHT

    sys.exit(trial())


@fault_case("R9")
def test_a_run_on_air_is_not_collected():
    """A fetch calls a run collected while it is still on air, and the cluster later drops it."""

    def trial():
        cluster = LabCluster(2).start()
        operator = cluster.air("lost", "--segments=10", "--set=plan_ahead=10")
        operator.kill()
        run = run_id("lost")
        early = cluster.fetched("early", wait_s=1)
        operator.at(14)
        collected = cluster.runs()[run]["collected"]
        print(
            f"fetched on air: {early['unreported']} of 4000 outcomes unreported; listed as"
            f" collected: {collected}"
        )
        for number in range(4):
            cluster.rehearse(f"later-{number}", [], "--segments=1")
        fresh = cluster.fetched("fresh", f"--run={run}")
        print(
            "four runs later, fetched into a new directory:"
            f" {fresh.get('verdict') or fresh['error']}"
        )
        return BUG if collected or fresh.get("unreported") != 0 else RIGHT

    sys.exit(trial())


@fault_case("S11")
def test_plans_are_fetched_over_a_slow_link():
    """A run of 600 plans is fetched over a link of 100 kbit/s, which the store allows for."""
    LINK = """ip netns add far
ip link add name near type veth peer name far netns far
ip address add 198.18.0.1/24 dev near
ip link set near up
ip -n far address add 198.18.0.2/24 dev far
ip -n far link set far up
tc qdisc add dev near root tbf rate 100kbit burst 3000 latency 500ms
tc -n far qdisc add dev far root tbf rate 100kbit burst 3000 latency 500ms"""

    def trial(cluster):
        subprocess.run(["sh", "-ec", LINK], check=True)
        cluster.start()
        short = ["--set=segment_ms=20", "--set=spread_ms=0", "--set=plan_ahead=600", "--phones=2"]
        need(
            cluster.run("run", "--segments=600", *short).finish(45).status == 0,
            "the run was not kept",
        )
        # It has the reports already, so that only plans cross the link.
        shutil.copytree(TMP / "run", TMP / "far")
        with contextlib.closing(sqlite3.connect(TMP / "far/plans.db")) as database, database:
            database.execute("DELETE FROM plans")
        far = ["nsenter", "--net=/run/netns/far"]
        fetch = cluster.launch("report", TMP / "far", prefix=far).finish(125)
        with contextlib.closing(sqlite3.connect(TMP / "far/plans.db")) as database:
            (plans,) = database.execute("SELECT count(*) FROM plans").fetchone()
        return plans == 600, f"the fetch has {plans} of 600 plans, and exits with {fetch.status}"

    enter_namespaces()
    conclude(*trial(small_cluster(1, TWO_GROUPS, place=lambda name: "198.18.0.1")))


@fault_case("S6")
def test_an_early_look_does_not_free_the_run():
    """Somebody looks at a run early on, when all its plans are committed, and its operator is
    gone.

    The outcomes that are acknowledged later are in no directory, so the cluster must keep the
    run.
    """

    def trial(cluster):
        cluster.start()
        cluster.serving()
        cluster.run("match", "--segments=20", "--set=plan_ahead=20").on_air().kill()
        began = time.monotonic()
        time.sleep(2)
        peek = cluster.launch("report", TMP / "peek", "--wait=1").finish(15)
        copied = 1600 - peek.json["unreported"]
        shutil.rmtree(TMP / "peek")
        time.sleep(max(0, began + 25 - time.monotonic()))
        (listed,) = cluster.runs().values()
        for number in range(4):
            need(
                cluster.run(f"next-{number}", "--segments=1").finish(30).status == 0, "a run failed"
            )
        fetched = cluster.launch("report", TMP / "again", "--run", listed["id"]).finish(40)
        figure = (
            f"with {copied} of 1600 outcomes copied, the run was listed as collected: "
            f"{listed['collected']}. After four more runs: {fetched.verdict}"
        )
        return fetched.status == 0, figure

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("U11")
def test_a_fetched_run_does_not_deny_restarts():
    """A fetched run must not say that no node restarted when one did. It may say that it is
    unknown.
    """
    cluster = small_cluster(2, EXAMPLES / "same-average.toml").start()
    options = ["--phones", 40, "--segments", 10, "--wait", 40, faults((3, "kill", "host-1", 1))]
    first = cluster.run("first", *options, "--set=spread_ms=750").result()
    fetched = cluster.fetch("fetched").json
    text = call("report", "fetched").stdout
    assert first["node_restarts"] >= 1
    finish(
        int(fetched.get("node_restarts") == 0 or "0 nodes" in text),
        (
            f"node restarts: {first['node_restarts']} in the run,"
            f" {fetched.get('node_restarts')} once fetched"
        ),
    )
