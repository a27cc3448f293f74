"""A stored run that is damaged, edited, read-only or on a full disk never gives a wrong answer."""

import json
import os
import re
import shutil
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from program import ROOT, Program, write_scenario

# The far group gets too few packets.
BROKEN = ("--set", "coding.packets=[14,60]", "--set", "group.near.target_layer=0")


@pytest.fixture
def run(layercast: Program, tmp_path: Path) -> Path:
    out = tmp_path / "a run?#%41"
    layercast("simulate", write_scenario(tmp_path), *BROKEN, "--out", out, status=1)
    return out


def edit(file: Path, pattern: str, replacement: str) -> None:
    text, count = re.subn(pattern, replacement, file.read_text(), count=1)
    assert count == 1
    file.write_text(text)


@pytest.mark.parametrize("gone", ["", "outcomes.db", "plans.db"])
@pytest.mark.parametrize("disguised", [False, True])
def test_edited_settings_are_refused(
    layercast: Program, run: Path, disguised: bool, gone: str
) -> None:
    edit(run / "run.json", '"promise":0.99', '"promise":0.09')
    if disguised:
        edit(run / "run.json", r'"checksum":"\w+",', "")
        edit(run / "run.json", r'"format":\d+', '"format":1')
    if gone:
        (run / gone).unlink()
    for command in ("report", "export"):
        assert "run.json" in layercast(command, run, status=2).stderr


def test_a_flipped_bit_in_a_tables_definition_is_told_as_damage(
    layercast: Program, run: Path
) -> None:
    """N206."""
    store = run / "outcomes.db"
    sound = store.read_bytes()
    store.write_bytes(
        sound.replace(b"runs (number INTEGER PRIMARY", b"runs (number INTEGER PRIMAQY")
    )
    assert store.read_bytes() != sound
    assert "list of tables is damaged" in layercast("export", run, status=2).stderr


def test_an_edited_write_off_is_refused(layercast: Program, run: Path) -> None:
    layercast("report", run, "--write-off", "host-1", status=1)
    edit(run / "written-off.json", r"\[\s*0", "[1")
    assert "written-off.json fails its checksum" in layercast("report", run, status=2).stderr
    edit(run / "written-off.json", r'"checksum":"\w+",', "")
    assert "written-off.json fails its checksum" in layercast("report", run, status=2).stderr


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE plans SET bytes = substr(bytes, 1, 40) || x'07' || substr(bytes, 42)",
        "UPDATE plans SET bytes = (SELECT bytes FROM plans WHERE segment = 0)",
    ],
)
def test_a_changed_plan_is_refused(layercast: Program, run: Path, change: str) -> None:
    with closing(sqlite3.connect(run / "plans.db")) as plans, plans:
        plans.execute(change + " WHERE segment = 3")
    assert "plans.db, segment 3" in layercast("report", run, status=2).stderr


@pytest.mark.parametrize("damage", [(r"[\s\S]*", ""), ('"node_restarts": 0', '"node_restarts": 7')])
def test_a_damaged_log_is_passed_over(
    layercast: Program, run: Path, damage: tuple[str, str]
) -> None:
    before = layercast.json("report", run, status=1)
    edit(run / "log.json", *damage)
    after = layercast.json("report", run, status=1)
    assert (after["groups"], after["restarts"]) == (before["groups"], 0)
    assert any("log.json" in note for note in after["notes"])


@pytest.mark.parametrize("content", [None, b"", b"x" * 8192], ids=["gone", "empty", "junk"])
def test_export_fails_without_the_outcomes(
    layercast: Program, run: Path, content: bytes | None
) -> None:
    (run / "outcomes.db").unlink()
    if content is not None:
        (run / "outcomes.db").write_bytes(content)
    done = layercast("export", run, status=2)
    assert done.stdout == "" and "outcomes.db" in done.stderr
    assert layercast.json("report", run, status=1)["verdict"] == "incomplete"


def test_export_fails_after_the_rows_that_damage_has_left(layercast: Program, run: Path) -> None:
    with closing(sqlite3.connect(run / "outcomes.db")) as store, store:
        store.execute("UPDATE reports SET bytes = substr(bytes, 2) WHERE segment = 2")
    done = layercast("export", run, status=2)
    assert len(done.stdout.splitlines()) == 1 + 500
    assert "no row for 100 outcomes" in done.stderr


def without_privileges(layercast: Program, *arguments: object) -> tuple[int, str]:
    """Root may write anywhere, unless it gives up its capabilities."""
    drop = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    command = [*drop, str(layercast.path), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, encoding="utf-8")
    return done.returncode, done.stdout


@pytest.mark.parametrize("left_out", [(), ("*-shm",), ("*-wal",), ("*-shm", "*-wal")])
@pytest.mark.parametrize("release", ["", "0.2.0"])
def test_a_read_only_copy_reads_the_same(
    layercast: Program, run: Path, release: str, left_out: tuple[str, ...]
) -> None:
    if release:
        run = shutil.copytree(ROOT / "tests/compat" / release / "lost-host", run.parent / release)
    commands = [("report", "--json"), ("export",), ("explain", "--phone=3", "--segment=1")]
    expected = [without_privileges(layercast, name, run, *rest) for name, *rest in commands]
    assert [status for status, _ in expected] == [1, 0, 0]

    ignore = shutil.ignore_patterns("*.html", *left_out)
    copy = shutil.copytree(run, run.parent / "copy?#%41", ignore=ignore)
    subprocess.run(["chmod", "-R", "a-w", copy], check=True)
    assert [
        without_privileges(layercast, name, copy, *rest) for name, *rest in commands
    ] == expected
    assert not (copy / "report.html").exists()


def test_a_read_only_copy_has_what_was_still_in_the_log(layercast: Program, run: Path) -> None:
    with closing(sqlite3.connect(run / "outcomes.db")) as store:
        with store:
            store.execute("DELETE FROM reports WHERE segment = 5")
        copy = shutil.copytree(run, run.parent / "copy", ignore=shutil.ignore_patterns("*-shm"))
    subprocess.run(["chmod", "-R", "a-w", copy], check=True)
    assert (
        json.loads(without_privileges(layercast, "report", copy, "--json")[1])["unreported"] == 100
    )


@pytest.mark.parametrize("size", ["16k", "64k", "400k"])
@pytest.mark.needs(cores=4, clock=True)
@pytest.mark.parametrize("command", ["simulate", "run"])
def test_a_full_disk_is_named(layercast: Program, tmp_path: Path, command: str, size: str) -> None:
    disk = tmp_path / "disk"
    disk.mkdir()
    mount = f'mount -t tmpfs -o size={size} disk "$0" && exec "$@"'
    on_small_disk = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(disk)]
    if subprocess.run([*on_small_disk, "true"]).returncode != 0:
        pytest.skip("needs a mount namespace")
    arguments = [command, write_scenario(tmp_path), "--segments=3000", "--out", disk / "out"]
    done = subprocess.run(
        [*on_small_disk, layercast.path, *map(str, arguments)], capture_output=True, text=True
    )
    assert done.returncode == 4
    assert f"the disk at {disk} is full" in done.stderr
