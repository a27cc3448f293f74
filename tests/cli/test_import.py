"""Real video goes in through FFmpeg, and what phones decode plays in it."""

import csv
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from program import Program

pytestmark = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the package ffmpeg")

FPS = 10
H264 = "libx264 -sc_threshold 0"


def ffmpeg(*words: object) -> str:
    command = ["ffmpeg", "-nostdin", "-loglevel", "error", *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 and not done.stderr, done.stderr
    return done.stdout


def clip(file: Path, codec: str = H264, width: int = 128, gop: int = FPS, seconds: int = 3) -> Path:
    source = f"testsrc2=size={width}x{width // 2}:rate={FPS}:duration={seconds}"
    ffmpeg("-f", "lavfi", "-i", source, "-c:v", *codec.split(), "-g", gop, file)
    return file


def pictures(file: Path) -> list[str]:
    lines = ffmpeg("-i", file, "-fps_mode", "passthrough", "-f", "framemd5", "-").splitlines()
    return [line.split()[-1] for line in lines if not line.startswith("#")]


@pytest.mark.parametrize(
    "name, codec, dumped",
    [
        ("a.mp4", H264, "layer1.bin"),
        ("a.webm", "libvpx-vp9 -deadline realtime", "layer1.bin"),
        ("a.mp4", "libaom-av1 -usage realtime -cpu-used 8", "play1.obu"),
    ],
    ids=["h264", "vp9", "av1"],
)
def test_a_phone_decodes_the_pictures_that_were_imported(
    layercast: Program, tmp_path: Path, name: str, codec: str, dumped: str
) -> None:
    video, out, run = clip(tmp_path / name, codec), tmp_path / "100%d: cut", tmp_path / "run"
    assert layercast.json("import", video, "--out", out)["segments"] == 3
    rows = csv.DictReader((out / "sizes.csv").read_text().splitlines())
    sizes = [file.stat().st_size for file in sorted((out / "files").iterdir())]
    assert [int(row["layer1"]) for row in rows] == sizes

    layercast("simulate", out / "scenario.toml", "--out", run)
    layercast("explain", run, "--phone", 0, "--segment", 1, "--dump", tmp_path / "dump")
    assert pictures(tmp_path / "dump" / dumped) == pictures(video)[FPS : 2 * FPS]
    seat = tmp_path / "seat.mp4"
    assert layercast.json("watch", run, "--phone", 0, "--out", seat)["layers"] == [1, 1, 1]
    assert len(pictures(seat)) == 3 * FPS


def test_both_remedies_for_misplaced_key_frames_work(layercast: Program, tmp_path: Path) -> None:
    video, out = clip(tmp_path / "it's.mp4", gop=2 * FPS, seconds=4), tmp_path / "out"
    refusal = layercast("import", video, "--out", out, status=2).stderr
    assert "--segment-ms 2000" in refusal and not out.exists()
    assert layercast.json("import", video, "--out", out, "--segment-ms", 2000)["segments"] == 2
    _, *words = shlex.split(refusal.splitlines()[-1])
    ffmpeg(*words)
    assert layercast.json("import", words[-1], "--out", tmp_path / "mended")["segments"] == 4


def test_bad_input_is_named_and_nothing_is_replaced(layercast: Program, tmp_path: Path) -> None:
    own = tmp_path / "scenario.toml"
    own.write_text("mine")
    ffmpeg("-f", "lavfi", "-i", "sine=duration=1", tmp_path / "sound.mp4")
    for bad in (own, tmp_path / "missing.mp4", tmp_path / "sound.mp4"):
        assert bad.name in layercast("import", bad, "--out", tmp_path / "out", status=2).stderr
    told = layercast("import", clip(tmp_path / "a.mp4"), "--out", tmp_path, status=2).stderr
    assert "exists already" in told and own.read_text() == "mine"


def test_three_renditions_reach_a_good_and_a_bad_seat(layercast: Program, tmp_path: Path) -> None:
    videos = [clip(tmp_path / f"{width}.mp4", width=width) for width in (64, 256, 640)]
    out, run = tmp_path / "out", tmp_path / "run"
    told = layercast.json("import", *reversed(videos), "--out", out)
    assert told["renditions"] and told["sources"] == list(map(str, videos))
    layercast("plan", told["scenario"])
    layercast("simulate", told["scenario"], "--out", run)
    played = []
    for phone in (0, 999):
        seat, dump = tmp_path / f"seat{phone}.mp4", tmp_path / "dump"
        played.append(layercast.json("watch", run, "--phone", phone, "--out", seat)["layers"][0])
        assert len(pictures(seat)) == 3 * FPS
        layercast("explain", run, "--phone", phone, "--segment", 0, "--dump", dump)
        (file,) = dump.iterdir()
        assert pictures(file) == pictures(videos[played[-1] - 1])[:FPS]
    assert played[0] == 3 > played[1]


def test_renditions_must_be_equally_long(layercast: Program, tmp_path: Path) -> None:
    videos = clip(tmp_path / "a.mp4"), clip(tmp_path / "b.mp4", seconds=2)
    told = layercast("import", *videos, "--out", tmp_path / "out", status=2).stderr
    assert "equally long" in told
