"""A committed plan is never lost or replaced."""

import contextlib
import os
import random
import re
import shutil
import sqlite3
import subprocess
import time

from cases.harness.case import (
    CONTROL,
    PROGRAM,
    TMP,
    conclude,
    enter_namespaces,
    need,
    need_within,
    wait_for,
)
from cases.harness.cluster import FOUR_PHONES, STORES, TOWERS, TWO_GROUPS, small_cluster
from cases.harness.ledgers import _seal, change, plant, stopped_after_a_run, value_of
from cases.harness.shim import shim
from cases.marks import fault_case


@fault_case("B101")
def test_a_replaced_plan_does_not_return_after_a_flipped_bit():
    """A member joins with a plan that was never confirmed, and takes the confirmed one in its
    place. After another run one bit flips in its ledger's log, far from that plan, and a second
    member is wiped. Two disks still hold the confirmed plan, so it must stand.

    With --control, no bit flips.
    """
    SOUND, JOINER, WIPED = STORES
    FRAME_BYTES = 4120

    def die_after_writing(file, records):
        """One commit each, as a member makes them. A kill leaves the log as it is."""
        if os.fork() == 0:
            ledger = sqlite3.connect(file, isolation_level=None)
            ledger.execute("PRAGMA synchronous = OFF")
            for key, value in records:
                row = (key.encode(), _seal(key.encode(), value), value)
                ledger.execute("REPLACE INTO records VALUES (?, ?, ?)", row)
            os._exit(0)
        os.wait()

    cluster = stopped_after_a_run()
    file, log = (cluster.data(JOINER) / name for name in ("ledger.db", "ledger.db-wal"))
    key, other = cluster.ledger(SOUND)[:2]
    confirmed, rival = (value_of(cluster, SOUND, name) for name in (key, other))
    draw = random.Random(1)
    earlier = [(f"plans/{1:016x}/{segment:010}", draw.randbytes(200)) for segment in range(900)]
    for member in (SOUND, WIPED):
        plant(cluster, member, dict(earlier))
    cluster.start(*STORES).serving().stop(JOINER)

    # An old disk. Its log is nearly full, so SQLite begins it again during the join.
    change(cluster, JOINER, "DELETE FROM records WHERE key <= ?", earlier[-1][0].encode())
    change(cluster, JOINER, "UPDATE generation SET number = number - 1")
    die_after_writing(file, [*earlier[:410], (key, rival)])
    cluster.start(JOINER).serving().start()
    need(cluster.run("second", "--replace", "--segments=3").finish().status == 0, "no second run")
    cluster.kill()

    content = bytearray(log.read_bytes())
    at = content.find(b"saved/")
    need(0 < at < content.rfind(rival), "the log holds no stale frame with the other plan")
    if not CONTROL:
        content[at - 8 * FRAME_BYTES] ^= 1
        log.write_bytes(content)
    cluster.wipe(WIPED)
    cluster.start(*STORES).serving()
    need(wait_for(lambda: key in cluster.ledger(WIPED), 20), "the wiped member has no plans")
    cluster.stop()
    held = value_of(cluster, SOUND, key)
    saved = "records were saved" in cluster.log(JOINER)
    need(saved != CONTROL, "the damage was not noticed")
    conclude(
        held == confirmed, f"the store has {'the confirmed plan' if held == confirmed else held}"
    )


@fault_case("J121")
def test_a_death_while_joining_keeps_the_confirmed_plan():
    """A member dies while it joins, with a confirmed plan copied and the generation's number
    not. Then a second is wiped, and the third comes back on an old disk with a plan that was
    never confirmed. The confirmed plan must stand.
    """
    JOINER, REWOUND, WIPED = STORES

    def rewind(member):
        cluster.wipe(member)
        shutil.copytree(TMP / f"old-{member}", cluster.data(member))

    cluster = stopped_after_a_run()
    key, other = cluster.ledger(JOINER)[:2]
    confirmed, rival = (value_of(cluster, JOINER, name) for name in (key, other))
    for member in (JOINER, REWOUND):
        shutil.copytree(cluster.data(member), TMP / f"old-{member}")
    cluster.start(*STORES).serving().stop(JOINER)

    rewind(JOINER)
    change(cluster, JOINER, "DELETE FROM records WHERE key = ?", key.encode())
    # The join can never take its last step, so the member may be killed at leisure.
    HOLD = "CREATE TRIGGER hold BEFORE INSERT ON generation BEGIN SELECT RAISE(ABORT, 'held'); END"
    change(cluster, JOINER, "SELECT 1" if CONTROL else HOLD)
    cluster.start(JOINER)
    need(wait_for(lambda: key in cluster.ledger(JOINER), 30), "the member did not join")
    if CONTROL:
        cluster.serving()
    cluster.kill(*STORES)
    change(cluster, JOINER, "DROP TRIGGER IF EXISTS hold")

    rewind(REWOUND)
    plant(cluster, REWOUND, {key: rival})
    cluster.wipe(WIPED)
    cluster.start(*STORES).serving().stop()
    held = value_of(cluster, WIPED, key)
    conclude(
        held == confirmed, f"the store has {'the confirmed plan' if held == confirmed else held}"
    )


@fault_case("J223")
def test_reports_settle_tied_ledgers():
    """Two ledgers disagree about a segment that was aired, and the third is wiped. The hosts'
    reports say which plan they heard, so a fetch must get that one, and the run's verdict.

    With --control, the ledgers agree.
    """
    cluster = small_cluster(1, FOUR_PHONES).start().serving()
    first = cluster.run("run", "--segments=2").result()["verdict"]
    need(first != "incomplete", "the run itself is incomplete")
    need(wait_for(lambda: all(len(cluster.ledger(n)) == 2 for n in STORES), 20), "too few plans")
    cluster.stop(*STORES)
    key, other = cluster.ledger(STORES[0])
    plant(cluster, STORES[1], {key: value_of(cluster, STORES[0], key if CONTROL else other)})
    cluster.wipe(STORES[2])
    again = cluster.start().serving().fetch("again")
    conclude(again.verdict == first, f"{first} at first, and {again.verdict} from a fetch")


@fault_case("K7")
def test_tied_ledgers_still_give_a_plan():
    """Two ledgers disagree about a segment, and the third is wiped. The segment must have a
    plan.
    """
    cluster = stopped_after_a_run()
    key, other = cluster.ledger(STORES[0])[:2]
    confirmed, rival = (value_of(cluster, STORES[0], name) for name in (key, other))
    plant(cluster, STORES[1], {key: confirmed if CONTROL else rival})
    cluster.wipe(STORES[2])
    cluster.start(*STORES).serving()
    need(wait_for(lambda: other in cluster.ledger(STORES[2]), 20), "the wiped member has no plans")
    cluster.stop()
    held = value_of(cluster, STORES[2], key)
    conclude(
        held == confirmed,
        f"the confirmed plan has {len(confirmed)} bytes. The store has {held!r:.40}",
    )


@fault_case("S1")
def test_a_start_without_volumes_loses_no_plan():
    """The members come up once without their volumes, and get them back one at a time.

    No disk is lost or damaged. The run that nobody has collected must still be on them
    afterwards.
    """

    def trial(cluster):
        cluster.start()
        cluster.serving()
        cluster.run("lost", "--segments=8").on_air().kill()
        need(
            wait_for(lambda: all(len(cluster.ledger(n)) == 8 for n in STORES), 20),
            "plans are missing",
        )
        time.sleep(10)
        cluster.stop()
        plans = set(cluster.ledger("store-1"))

        for name in STORES:
            cluster.start(name, data=TMP / "unmounted" / name)
        cluster.serves(limit_s=15)
        for name in STORES:
            cluster.stop(name)
            cluster.start(name)
            cluster.serves(limit_s=15)

        cluster.start()
        cluster.serves(limit_s=15)
        fetched = cluster.launch("report", TMP / "rescued", "--wait=10").finish(50)
        left = {key for name in STORES for key in cluster.ledger(name)} & plans
        aside = [file for name in STORES for file in cluster.data(name).glob("ledger.db.*")]
        figure = (
            f"{len(left)} of 8 committed plans are left on the three disks, {len(aside)} files were"
            f" set aside, and the fetch says: {fetched.verdict}"
        )
        return len(left) == 8 or bool(aside), figure

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("S12")
def test_one_flipped_bit_in_each_ledger_loses_no_plan():
    """Each ledger has one flipped bit, each in another plan. So every plan has two sound copies."""

    def trial(cluster):
        cluster.start()
        cluster.serving()
        cluster.run("run", "--segments=8").on_air().kill()
        need(
            wait_for(lambda: all(len(cluster.ledger(n)) == 8 for n in STORES), 20),
            "plans are missing",
        )
        time.sleep(10)
        cluster.await_reports()
        cluster.stop()
        plans = cluster.ledger("store-1")
        for name, key in zip(STORES, plans):
            file = cluster.data(name) / "ledger.db"
            with contextlib.closing(sqlite3.connect(file)) as database:
                query = "SELECT value FROM records WHERE key = ?"
                (value,) = database.execute(query, [key.encode()]).fetchone()
            content = bytearray(file.read_bytes())
            content[content.index(value) + len(value) // 2] ^= 1
            file.write_bytes(content)

        cluster.start(*STORES, "collector-1", "collector-2", "collector-3")
        need(cluster.serves(), "the store did not start again")
        fetched = cluster.launch("report", TMP / "rescued", "--wait=10").finish(50)
        left = set(cluster.ledger("store-1")) & set(plans)
        return (
            fetched.status == 0,
            f"the store has {len(left)} of 8 plans. The fetch: {fetched.verdict}",
        )

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("S9")
def test_hanging_syncs_give_no_segment_two_plans():
    """One member's syncs hang for a while, but its etcd has every plan. Then one of the others
    comes back wiped and one rewound. A rival tower was away meanwhile. No segment may get two
    plans.
    """

    def trial(cluster):
        flag, old = TMP / "stall", TMP / "old-copy"
        cluster.start("store-3", prefix=shim(STALL_FLAG=flag))
        cluster.start("tower-2", options=["--assume-independent"])
        cluster.start()
        cluster.serving()
        cluster.stop("store-2")
        shutil.copytree(cluster.data("store-2"), old)
        cluster.start("store-2")
        need(cluster.serves(), "store-2 did not rejoin")

        run = cluster.run("run", "--segments=22", "--set=group.*.burst_ms=30").on_air()
        cluster.kill("tower-2")
        flag.touch()
        time.sleep(5)
        cluster.kill("store-1", "store-2")
        cluster.wipe("store-1")
        cluster.wipe("store-2")
        shutil.copytree(old, cluster.data("store-2"))
        cluster.start("store-1", "store-2")
        time.sleep(0.5)
        flag.unlink()
        cluster.start("tower-2", options=["--assume-independent"])
        need(run.finish(120).status in (0, 1), f"the run failed: {run.verdict}")
        two = run.json["segments_with_two_plans"]
        return two == 0, f"the verdict is {run.verdict}, and {two} segments had two plans"

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("B24")
def test_a_briefly_wrong_video_file_still_airs():
    """A file of the video is wrong for a moment, after its plan was committed. It is right
    again well before its segment is due, so that segment must go on air: a tower "tries it
    again every second".

    With --control, the file is put right before a tower looks at it again.
    """
    ADDRESS = f"127.105.24.{os.getpid() % 250 + 1}"
    SEGMENT = 6

    def trial(cluster):
        for segment in range(9):
            for layer in range(2):
                (TMP / f"v{segment}-{layer}").write_bytes(b"v" * 1500)
        files = f"files = '{TMP}/v{{segment}}-{{layer}}'"
        scenario = FOUR_PHONES.read_text().replace("layer_packets = [8, 12]", files)
        run = cluster.start().serving().run("match", "--segments=9", scenario=scenario).on_air()
        file = TMP / f"v{SEGMENT}-0"
        file.write_bytes(bytes(1500))
        if not CONTROL:
            noticed = wait_for(lambda: all("stays off air" in cluster.log(n) for n in TOWERS), 6)
            need(noticed, "no tower noticed")
        file.write_bytes(b"v" * 1500)
        early_s = SEGMENT - (time.monotonic() - run.zero)
        need_within(SEGMENT - early_s, SEGMENT - 2, "it was put right too late")
        verdict = run.result()
        lost = verdict["causes"].get("off_air", 0)
        said = [line for line in run.said.splitlines() if line.startswith("Off air")]
        return (
            lost == 0,
            f"right {early_s:.1f} s early: {verdict['verdict']}, {lost} off air {said}",
        )

    conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: ADDRESS)))


@fault_case("S2")
def test_a_towers_bad_copy_of_the_video_is_never_reported():
    """One tower holds a bad copy of the video: from segment 2 on, it has zeros in place of the
    bytes.

    A layer that a phone reports must be the source's. A refusal is right too.
    """
    SEGMENTS, SIZES = 24, (2400, 4800, 9600)

    def trial(cluster):
        video, copy = TMP / "video", TMP / "copy"
        video.mkdir()
        draw = random.Random(1)
        for segment in range(SEGMENTS):
            for layer, size in enumerate(SIZES, start=1):
                (video / f"{segment}-{layer}.bin").write_bytes(draw.randbytes(size))
        shutil.copytree(video, copy)
        for segment in range(2, SEGMENTS):
            for layer, size in enumerate(SIZES, start=1):
                (copy / f"{segment}-{layer}.bin").write_bytes(bytes(size))
        scenario = TMP / "video.toml"
        files = 'files = "video/{segment}-{layer}.bin"'
        scenario.write_text(re.sub("layer_packets.*", files, TWO_GROUPS.read_text()))

        mounted = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount --bind {copy} {video} && exec "$@"',
            "sh",
        ]
        cluster.start("tower-2", prefix=mounted)
        cluster.start()
        cluster.serving()
        run = cluster.run("run", f"--segments={SEGMENTS}", scenario=scenario).finish(90)
        if run.status in (2, 4):
            return True, f"refused: {run.verdict}"
        need(run.status is not None, "the run did not end")

        wrong = []
        for segment in range(SEGMENTS):
            dump = TMP / f"dump-{segment}"
            words = [PROGRAM, "explain", TMP / "run", "--phone=0", f"--segment={segment}"]
            # With the bad copy in place, `explain` gives what was sent under that copy's plans.
            subprocess.run([*mounted, *words, "--dump", dump], capture_output=True)
            got = dump / "layer1.bin"
            if got.exists() and got.read_bytes() != (video / f"{segment}-1.bin").read_bytes():
                wrong.append(segment)
        print(*(line for line in run.said.splitlines() if line.startswith("tower")), sep="\n")
        figure = (
            f"the verdict is {run.verdict} with the notes {run.json['notes']}, and phones verified "
            f"zeros in {len(wrong)} of {SEGMENTS} segments"
        )
        return not (wrong and run.status == 0), figure

    enter_namespaces()
    conclude(*trial(small_cluster(1, TWO_GROUPS)))
