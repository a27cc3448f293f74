"""`send --cluster` puts a rehearsal on a real network, here loopback."""

import shutil
import subprocess
from pathlib import Path

import pytest

from local_cluster import NODES, init_on_loopback
from program import Program
from studio import Studio, ffmpeg, lines_of, pictures, wait_for

pytestmark = [
    pytest.mark.needs(cores=3, faults=True),
    pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the package ffmpeg"),
]

SEGMENTS = 8
TWO_CAMERAS = f"""
segments = {SEGMENTS}
packet_bytes = 500
budget = 200

[[stream]]
name = "made-up"
layer_packets = [5, 10]

[[stream]]
name = "filmed"
files = "video/files/seg{{segment}}-L{{layer}}.mkv"
renditions = true

[[group]]
name = "left"
watches = "made-up"
phones = 4
target_layer = 2
loss = 0.1

[[group]]
name = "right"
watches = "filmed"
phones = 4
target_layer = 2
loss = 0.1
"""


def test_a_real_receiver_watches_the_rehearsal_while_a_tower_dies(
    layercast: Program, studio: Studio, tmp_path: Path
) -> None:
    videos = [tmp_path / "low.mp4", tmp_path / "high.mp4"]
    for video, size in zip(videos, ("64x36", "128x72")):
        source = f"testsrc2=size={size}:rate=10:duration={SEGMENTS}"
        ffmpeg("-f", "lavfi", "-i", source, "-c:v", "libx264", "-g", 10, "-sc_threshold", 0, video)
    layercast("import", *videos, "--out", tmp_path / "video")
    studio.scenario.write_text(TWO_CAMERAS)
    cluster = tmp_path / "cluster"
    init_on_loopback(layercast, cluster)

    def start_node(name: str) -> "subprocess.Popen[str]":
        return studio.start("node", cluster, name, "--data", tmp_path / name)

    nodes = {name: start_node(name) for name in NODES}
    words = ["--to", studio.to, "--session", studio.session, "--stats", tmp_path / "sent"]
    sender = studio.start("send", "--cluster", cluster, *words)
    rehearsal = ["--cluster", cluster, "--out", tmp_path / "run", "--receivers-per-host=1"]
    studio.start("run", studio.scenario, *rehearsal)
    receiver = studio.receive("--stream", "filmed")
    with studio.relaying():
        wait_for(lambda: lines_of(tmp_path / "sent"))
        nodes["tower-1"].kill()
        assert sender.wait(timeout=120) == 0
    played = {line["segment"]: line["rendition"] for line in studio.end(receiver)}

    # The receiver may have been slow to start.
    assert [played[segment] for segment in range(2, SEGMENTS)] == [2] * (SEGMENTS - 2)
    assert pictures(tmp_path / "out.ts")[-60:] == pictures(videos[1])[-60:]
