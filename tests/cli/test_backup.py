"""The manual's commands to back up and restore a node."""

import re
import subprocess
from pathlib import Path

from program import ROOT


def test_they_follow_the_link_that_systemd_makes_of_a_data_directory(tmp_path: Path) -> None:
    data, links = tmp_path / "private/layercast/collector-1", tmp_path / "layercast"
    data.mkdir(parents=True)
    links.mkdir()
    (links / "collector-1").symlink_to(data)
    manual = (ROOT / "docs/cluster.md").read_text().replace("/var/lib/", "./")
    section = manual.partition("## Back up and restore")[2].partition("\n## ")[0]
    back_up, restore = re.findall(r"```sh\n(.*?)```", section, re.S)

    (data / "reports.db").write_text("then")
    subprocess.run(["sh", "-ec", back_up], cwd=tmp_path, check=True)
    for name in ("reports.db", "reports.db-wal"):
        (data / name).write_text("later")
    subprocess.run(["sh", "-ec", restore], cwd=tmp_path, check=True)
    assert {file.name: file.read_text() for file in data.iterdir()} == {"reports.db": "then"}
