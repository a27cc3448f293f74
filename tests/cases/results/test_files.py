"""Stored runs and exports: damage shows, and text stays text."""

import contextlib
import csv
import json
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cases.harness.case import (
    CONTROL,
    PROGRAM,
    TMP,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    need,
)
from cases.harness.cluster import FORTY_PHONES, FOUR_PHONES, small_cluster
from cases.harness.commands import call, run_id
from cases.harness.library import SMALL
from cases.harness.processes import start
from cases.harness.runs import Command, verdict_of
from cases.marks import case, fault_case


@case("L13")
def test_no_exported_cell_is_a_formula():
    """No cell of `export` may be a formula, also where a spreadsheet splits at semicolons."""

    def formulas(out, name):
        Path("s.toml").write_text(SMALL.replace('"far"', f'"{name}"'))
        if call("simulate", "s.toml", "--segments", 1, "--phones", 2, "--out", out).returncode == 2:
            return []
        lines = call("export", out).stdout.splitlines()
        print(lines[2])
        return [
            cell
            for mark in ",;"
            for row in csv.reader(lines, delimiter=mark)
            for cell in row
            if cell.startswith(tuple("=+-@"))
        ]

    if formulas("control", "=1+1"):
        finish(UNSURE, "the control failed")
    found = formulas("split", "far;=1+1;")
    finish(int(bool(found)), f"cells that are formulas: {found}")


@case("L4")
def test_a_dump_holds_only_the_verified_layers():
    """After `explain --dump`, the folder must hold only the layers that this phone verified."""
    Path("s.toml").write_text(SMALL)
    call(
        "simulate",
        "s.toml",
        "--segments",
        2,
        "--out",
        "four",
        "--seed",
        5,
        "--set",
        "video.layer_kbps=[200,400,500,600]",
    )
    call("simulate", "s.toml", "--segments", 2, "--out", "two")

    def dump(run, folder):
        told = call("explain", run, "--phone", 0, "--segment", 0, "--dump", folder, "--json")
        return json.loads(told.stdout)["layer"], sorted(
            file.name for file in Path(folder).iterdir()
        )

    if dump("two", "fresh") != (2, ["layer1.bin", "layer2.bin"]) or dump("four", "used")[0] != 4:
        finish(UNSURE, "the control failed")
    layer, files = dump("two", "used")
    finish(
        int(len(files) != layer),
        f"the phone verified {layer} layers, and the dump holds {' '.join(files)}",
    )


@case("L6")
def test_damage_to_the_outcomes_is_noticed():
    """Damage to outcomes.db must be noticed: a note in the verdict, and status 2 from `export`."""
    Path("s.toml").write_text(SMALL)
    call("simulate", "s.toml", "--segments", 12, "--out", "whole")
    whole = call("report", "whole", "--json")
    rows = call("export", "whole").stdout.count("\n") - 1
    if whole.returncode != 0 or rows != 2400:
        finish(UNSURE, "the control failed")
    usual_notes = json.loads(whole.stdout)["notes"]
    original = Path("whole/outcomes.db").read_bytes()
    page = int.from_bytes(original[16:18], "big")
    silent, tried = [], 0
    # The count of cells, in the header of each page but the first.
    for offset in range(page + 4, len(original), page):
        for bit in (1, 2, 4, 8):
            shutil.rmtree("copy", ignore_errors=True)
            shutil.copytree("whole", "copy")
            damaged = bytearray(original)
            damaged[offset] ^= bit
            Path("copy/outcomes.db").write_bytes(damaged)
            verdict = json.loads(call("report", "copy", "--json").stdout)
            export = call("export", "copy")
            tried += 1
            if verdict.get("verdict", "kept") != "kept" and verdict["notes"] == usual_notes:
                check = sqlite3.connect("copy/outcomes.db").execute("PRAGMA integrity_check(1)")
                silent.append(
                    f"{verdict['verdict']}: {verdict['reasons'][0]} export: status "
                    f"{export.returncode}, {export.stdout.count(chr(10)) - 1} of {rows} rows. "
                    f"SQLite's own check: {' '.join(check.fetchone()[0].split())}"
                )
    print(*sorted(silent, key=lambda line: "status 0" not in line)[:1], sep="\n")
    finish(
        int(bool(silent)),
        f"{len(silent)} of {tried} flipped bits changed the verdict with no word of damage",
    )


@case("L7")
def test_a_damaged_run_gives_status_2():
    """A damaged run must give status 2. Status 4 says that the machine failed."""
    Path("s.toml").write_text(SMALL)
    call("simulate", "s.toml", "--segments", 12, "--out", "whole")
    plans = Path("whole/plans.db").read_bytes()
    found = {}
    middle = plans.rindex(b"LPLN") + 100
    for name, damaged in (
        ("control", plans[:middle] + bytes([plans[middle] ^ 1]) + plans[middle + 1 :]),
        ("cut", plans[: len(plans) // 2]),
    ):
        shutil.copytree("whole", name)
        Path(name, "plans.db").write_bytes(damaged)
        found[name] = (
            call("report", name, "--json"),
            call("explain", name, "--phone", 0, "--segment", 11, "--json"),
        )
    if found["control"][0].returncode != 2:
        finish(UNSURE, "a flipped bit within a plan did not give status 2")
    report, explain = found["cut"]
    finish(
        int({report.returncode, explain.returncode} != {2}),
        (
            "with plans.db cut short, report gives status "
            f"{report.returncode} and explain {explain.returncode}: {report.stdout.strip()}"
        ),
    )


@fault_case("O19")
def test_a_flipped_bit_in_a_towers_record_is_noticed():
    """One flipped bit in a tower's stored record must not change exported rows with no word of
    damage.

    With --control, no bit is flipped.
    """
    FAULTS = """
[[fault]]
at_s = 0
action = "kill"
node = "tower-2"
for_s = 12

[[fault]]
at_s = 1
action = "cut"
node = "host-2"
for_s = 5
"""

    def trial(cluster):
        scenario = TMP / "cut.toml"
        scenario.write_text(FORTY_PHONES.read_text() + FAULTS)
        run = cluster.start().serving().run("match", "--segments=9", scenario=scenario).finish()
        need(run.verdict == "kept", f"the run was {run.verdict}")
        cluster.stop()
        before = call("export", "match").stdout.splitlines()
        cut = [int(row.split(",")[0]) for row in before if row.endswith(",cut_off")]
        need(cut, "nobody was cut off")

        # The database is only read, to learn where the record lies.
        file = TMP / "match/outcomes.db"
        with contextlib.closing(sqlite3.connect(f"file:{file}?immutable=1", uri=True)) as database:
            query = (
                "SELECT bytes FROM reports JOIN writers ON writer = number WHERE segment = ? AND"
                " host >= 2"
            )
            records = database.execute(query, [cut[len(cut) // 2]]).fetchall()
        content = bytearray(file.read_bytes())
        need(
            len(records) == 1 and content.count(records[0][0]) == 1,
            "the tower's record was not found",
        )
        if not CONTROL:
            content[content.index(records[0][0]) + len(records[0][0]) // 2] ^= 1
        file.write_bytes(content)

        export = call("export", "match")
        false = sorted(set(export.stdout.splitlines()) - set(before))
        verdict = Command("report", "match").finish(100).verdict
        figure = (
            f"export has {len(false)} other rows {false[:1]}, status {export.returncode}, and says"
            f" {export.stderr!r}; the verdict is {verdict}"
        )
        return (not false or export.returncode == 2) and verdict != "broken", figure

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O22")
def test_a_full_disk_ends_export_with_status_4():
    """A full disk must end export with status 4, or not stop it at all.

    With --control, the disk has room.
    """

    def trial(cluster):
        need(
            Command("simulate", FORTY_PHONES, "--out", TMP / "match").finish().status in (0, 1),
            "no run",
        )
        disk = TMP / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "disk", disk], check=True)
        try:
            # As results.md allows: the -wal files are empty.
            shutil.copytree(
                TMP / "match", disk / "match", ignore=shutil.ignore_patterns("*-wal", "*-shm")
            )
            if not CONTROL:
                with contextlib.suppress(OSError):
                    (disk / "filler").write_bytes(bytes(5 << 20))
            export = call("export", disk / "match")
        finally:
            subprocess.run(["umount", disk])
        rows = len(export.stdout.splitlines()[1:])
        return (
            export.returncode == 4 or (export.returncode, rows) == (0, 240),
            f"status {export.returncode}, {rows} rows: {export.stderr.strip()}",
        )

    enter_namespaces()
    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("O40")
def test_a_limit_on_file_size_is_named():
    """Under `ulimit -f`, a command must name the limit and exit with status 4.

    With --control, there is no limit.
    """

    def limit():
        if not CONTROL:
            resource.setrlimit(resource.RLIMIT_FSIZE, (20_000, 20_000))

    ends = [
        call(
            command, FORTY_PHONES, "--segments=1", "--out", TMP / command, preexec_fn=limit
        ).returncode
        for command in ("simulate", "run")
    ]
    conclude(ends == [0 if CONTROL else 4] * 2, f"simulate and run end with {ends}")


@fault_case("O13")
def test_a_run_does_not_write_into_its_successors_folder():
    """A `run` whose directory was removed must not write into the next run that takes the same
    --out.

    With --control, the second run has another --out.
    """

    def trial(cluster):
        cluster.start().serving()
        first = cluster.run("match", "--segments=16", "--wait=3").on_air()
        time.sleep(3)
        run = run_id("match")
        # A run that sees another take the air ends at once, so this one must not see it yet.
        first.process.send_signal(signal.SIGSTOP)
        shutil.rmtree(TMP / "match")
        out = "other" if CONTROL else "match"
        need(
            cluster.run(out, "--replace", "--segments=3").finish().status in (0, 1),
            "the second run failed",
        )
        need(first.status is None, "the first had ended already")
        files = [TMP / out / name for name in ("log.json", "report.html")]
        before = [file.read_bytes() for file in files]
        first.process.send_signal(signal.SIGCONT)
        first.finish()
        replaced = [file.name for file, old in zip(files, before) if file.read_bytes() != old]
        collected = cluster.runs()[run]["collected"]
        print(*verdict_of(out)["notes"], sep="\n")
        return (
            not replaced and not collected,
            (
                f"files of the second run that the first replaced: {replaced}; "
                f"the first, which is in no directory, is listed as collected: {collected}"
            ),
        )

    conclude(*trial(small_cluster(2, FORTY_PHONES)))


@fault_case("X6")
def test_two_commands_cannot_both_claim_one_folder():
    """Of two commands that write one folder, no two may claim success while one's files are
    lost.
    """

    def together(*commands):
        started = [start([PROGRAM, *words]) for words in commands]
        return [process.wait(100) for process in started]

    lost = mixed = 0
    for turn in range(3):
        out = TMP / f"study-{turn}"
        statuses = together(
            ["sweep", FOUR_PHONES, "--vary", "budget=40:60:5", "--out", out],
            ["sweep", FOUR_PHONES, "--vary", "group.all.loss=0.1,0.2", "--out", out],
        )
        if 0 not in statuses:
            print(f"neither sweep worked: {statuses}")
            sys.exit(UNSURE)
        lost += statuses == [0, 0]

        out = TMP / f"cluster-{turn}"
        init = [
            "init",
            out,
            "--stores",
            "a,b,c",
            "--towers",
            "d,e",
            "--collectors",
            "f,g,h",
            "--hosts",
            ",".join(f"h{n}" for n in range(500)),
        ]
        statuses = together(init, init)
        if 0 in statuses:
            check = [
                "openssl",
                "verify",
                "-CAfile",
                out / "authority.pem",
                *out.glob("keys/*/certificate.pem"),
            ]
            mixed += (
                statuses == [0, 0] or subprocess.run(check, capture_output=True).returncode != 0
            )
    print(
        f"of 3 pairs each: {lost} pairs of sweeps both succeeded with one result left; "
        f"{mixed} pairs of inits both succeeded, or left keys that the authority did not sign"
    )
    sys.exit(int(lost + mixed > 0))


@fault_case("X7")
def test_init_and_run_replace_no_foreign_files():
    """`init` and `run` must not replace files that they did not write."""
    CASES = [
        (
            ["authority.pem", "keys/operator/private-key.pem"],
            lambda out: [
                "init",
                out,
                "--stores",
                "a,b,c",
                "--towers",
                "d,e",
                "--collectors",
                "f,g,h",
                "--hosts",
                "i",
            ],
        ),
        (["nodes.json"], lambda out: ["run", FOUR_PHONES, "--segments", "2", "--out", out]),
    ]
    replaced = []
    for names, command in CASES:
        with tempfile.TemporaryDirectory() as folder:
            files = [Path(folder) / name for name in names]
            for file in files:
                file.parent.mkdir(parents=True, exist_ok=True)
                file.write_text("the user's own\n")
            words = command(folder)
            status = call(*words, timeout=80).returncode
            print(words[0], "exited with", status)
            replaced += [
                name
                for name, file in zip(names, files)
                if not file.exists() or file.read_text() != "the user's own\n"
            ]
    print(f"{len(replaced)} of the user's 3 files were replaced: {replaced}")
    sys.exit(int(bool(replaced)))
