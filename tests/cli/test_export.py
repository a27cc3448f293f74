import signal
import subprocess
from pathlib import Path

import pytest

from program import SMALL_CELL, Program, write_scenario


def test_group_names_stay_text(layercast: Program, tmp_path: Path) -> None:
    text = SMALL_CELL.replace('"near"', """'=SUM(1,"2")'""").replace('"far"', '"tribüne; süd"')
    layercast("simulate", write_scenario(tmp_path, text), "--out", tmp_path / "run")
    groups = {row["group"] for row in layercast.export(tmp_path / "run")}
    assert groups == {"""'=SUM(1,"2")""", "tribüne; süd"}


def test_a_closed_pipe_is_quiet_and_a_full_disk_is_not(layercast: Program, tmp_path: Path) -> None:
    run = tmp_path / "run"
    layercast("simulate", write_scenario(tmp_path), "--phones", 4000, "--out", run)

    # Python ignores SIGPIPE, and the child inherits that.
    with layercast.start("export", run, restore_signals=False) as process:
        assert process.stdout and process.stderr
        assert process.stdout.readline() == "segment,phone,group,layer,cause,absent\n"
        process.stdout.close()
        assert process.stderr.read() == ""
    assert process.returncode == -signal.SIGPIPE

    with open("/dev/full", "w") as full:
        done = subprocess.run([layercast.path, "export", run], stdout=full, stderr=subprocess.PIPE)
    assert done.returncode == 4
    assert b"No space left" in done.stderr


@pytest.mark.parametrize("command", ["export", "report"])
def test_a_directory_without_a_run_is_bad_input(
    layercast: Program, tmp_path: Path, command: str
) -> None:
    assert "holds no run" in layercast(command, tmp_path, status=2).stderr
