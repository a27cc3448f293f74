"""A sender goes on from the session and the state that an earlier release left."""

import json
import os
import shutil
import socket
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("LAYERCAST", HERE.parents[1] / "build/layercast")).resolve()
ADDRESS = "127.79.0.1", 5004
LAST_SEGMENT_SENT = 2


def test_it_keeps_its_session_and_uses_no_number_again(tmp_path: Path) -> None:
    folder = Path(shutil.copytree(HERE / "e09af1e2-send", tmp_path / "send"))
    before = json.loads((folder / "live.session").read_text())
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(ADDRESS)
        words = "send", "live.toml", "--in=in.ts", "--session=live.session", "--stats=sent"
        subprocess.run([PROGRAM, *words, "--to", before["url"]], cwd=folder, check=True)
    assert json.loads((folder / "live.session").read_text()) == before
    sent = [json.loads(line) for line in (folder / "sent").read_text().splitlines()]
    assert [line["sent"] for line in sent] == [[1]] * 3
    assert min(line["segment"] for line in sent) > LAST_SEGMENT_SENT
