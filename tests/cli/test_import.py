"""Real video goes in through FFmpeg, and what phones decode plays in it."""

import csv
import os
import random
import re
import shlex
import shutil
import signal
import sqlite3
import struct
import subprocess
from contextlib import closing
from itertools import accumulate, pairwise
from pathlib import Path
from time import sleep

import pytest

from program import Program

pytestmark = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the package ffmpeg")

FPS = 10
H264 = "libx264 -sc_threshold 0"
HEVC = "libx265 -x265-params log-level=none:pools=none:open-gop=0:scenecut=0"


def ffmpeg(*words: object) -> str:
    command = ["ffmpeg", "-nostdin", "-loglevel", "error", *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 and not done.stderr, done.stderr
    return done.stdout


def clip(file: Path, codec: str = H264, width: int = 128, gop: int = FPS, seconds: int = 3) -> Path:
    source = f"testsrc2=size={width}x{width // 2}:rate={FPS}:duration={seconds}"
    ffmpeg("-f", "lavfi", "-i", source, "-c:v", *codec.split(), "-g", gop, "-threads", 1, file)
    return file


def pictures(file: Path, *options: object) -> list[str]:
    told = ffmpeg(*options, "-i", file, "-an", "-fps_mode", "passthrough", "-f", "framemd5", "-")
    return [line.split(",")[5].strip() for line in told.splitlines() if not line.startswith("#")]


def probed(file: Path, entry: str) -> list[float]:
    command = ["ffprobe", "-v", "error", "-select_streams", "V", "-show_entries", entry]
    told = subprocess.check_output([*command, "-of", "default=nw=1:nk=1", str(file)])
    return list(map(float, told.split()))


def times(file: Path) -> list[float]:
    shown = sorted(probed(file, "packet=pts_time"))
    return [time - shown[0] for time in shown]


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


def scalable_stream(layercast: Program, tmp_path: Path) -> Path:
    encoder = layercast.path.with_name("scalable_av1")
    if not encoder.exists():
        pytest.skip("needs the package libaom-dev")
    raw, stream = clip(tmp_path / "a.yuv", "rawvideo", width=256), tmp_path / "a.obu"
    stream.write_bytes(subprocess.check_output([encoder], input=raw.read_bytes()))
    return stream


@pytest.mark.parametrize("name", ["scalable.mp4", "scalable.webm"])
def test_every_layer_of_a_scalable_stream_plays(
    layercast: Program, tmp_path: Path, name: str
) -> None:
    stream = scalable_stream(layercast, tmp_path)
    ffmpeg("-framerate", FPS, "-i", stream, "-c", "copy", tmp_path / name)
    out, run, dump = tmp_path / "out", tmp_path / "run", tmp_path / "dump"
    told = layercast.json("import", tmp_path / name, "--out", out)
    assert (told["segments"], len(told["layer_kbps"]), told["renditions"]) == (3, 3, False)

    layercast("simulate", told["scenario"], "--out", run)
    layercast("explain", run, "--phone", 0, "--segment", 1, "--dump", dump)
    for layer, width in enumerate((64, 128, 256), start=1):
        played = dump / f"play{layer}.obu"
        assert probed(played, "frame=width") == [width] * FPS
        # The decoder itself takes that layer from the whole stream.
        assert pictures(played) == pictures(stream, "-oppoint", 3 - layer)[FPS : 2 * FPS]
    seen = []
    for phone in (0, 999):
        seat = tmp_path / f"seat{phone}.mp4"
        seen.append(layercast.json("watch", run, "--phone", phone, "--out", seat)["layers"])
        assert probed(seat, "frame=width") == [256] * 3 * FPS
        assert times(seat) == pytest.approx([frame / FPS for frame in range(3 * FPS)], abs=0.002)
    assert 3 in seen[0] and {1, 2} & set(seen[1])


def made(file: Path, options: str, picture: str = "size=128x64:rate=30") -> Path:
    sources = ("-f", "lavfi", "-i", "sine", "-f", "lavfi", "-i", f"testsrc={picture}")
    ffmpeg(*sources, "-t", 4, "-map", 0, "-map", 1, *options.split(), "-threads", 1, f"file:{file}")
    return file


EACH_SECOND = "-force_key_frames expr:gte(t,n_forced)"
UNEVEN = "-vf select='lt(mod(n,37),22)*lt(mod(n,5),3)' -fps_mode vfr"
NTSC = "size=128x64:rate=30000/1001"


@pytest.mark.parametrize(
    "name, options",
    [
        ('-it\'s 100%d: "é" #1?.mp4', f"-c:v {H264} -g 30 -bf 3 -b_strategy 0"),
        ("uneven.mp4", f"{UNEVEN} {EACH_SECOND}"),
        ("uneven.webm", f"{UNEVEN} {EACH_SECOND} -deadline realtime"),
        ("capture.ts", f"-c:v {H264} -g 15"),
        ("live.mp4", f"-c:v {H264} -g 30 -movflags frag_keyframe+empty_moov"),
    ],
    ids=["b-frames", "uneven-mp4", "uneven-webm", "transport", "fragments"],
)
def test_files_with_sound_at_29_97_keep_every_frame(
    layercast: Program, tmp_path: Path, name: str, options: str
) -> None:
    video = made(tmp_path / name, options, NTSC)
    layercast("import", "--out", "out", "--", name, cwd=tmp_path)
    pieces = sorted((tmp_path / "out/files").iterdir())
    assert len(pieces) == 4
    assert [picture for piece in pieces for picture in pictures(piece)] == pictures(video)
    layercast("simulate", "out/scenario.toml", "--out", "run", cwd=tmp_path)
    seat = f"seat {name}.mp4"
    layercast("watch", "run", "--phone", 0, "--out", seat, cwd=tmp_path)
    starts = accumulate((len(times(piece)) for piece in pieces), initial=0)
    own = times(video)
    each_from_its_second = [
        second + time - own[start]
        for second, (start, end) in enumerate(pairwise(starts))
        for time in own[start:end]
    ]
    assert times(tmp_path / seat) == pytest.approx(each_from_its_second, abs=0.002)


def test_an_upright_video_stays_upright(layercast: Program, tmp_path: Path) -> None:
    video, seat = turned(clip(tmp_path / "upright.mp4")), tmp_path / "seat.mp4"
    scenario = layercast.json("import", video, "--out", tmp_path / "out")["scenario"]
    layercast("simulate", scenario, "--out", tmp_path / "run")
    layercast("watch", tmp_path / "run", "--phone", 0, "--out", seat)
    assert probed(seat, "frame=height") == [128] * 3 * FPS


def mended(refusal: str) -> dict[str, str]:
    """Runs its commands as a user would. Gives the new file for each old one."""
    commands = [line for line in refusal.splitlines() if line.startswith("ffmpeg ")]
    for command in commands:
        subprocess.run(command, shell=True, check=True, stdin=subprocess.DEVNULL)
    return {words[words.index("-i") + 1]: words[-1] for words in map(shlex.split, commands)}


def test_both_remedies_fit_all_renditions_at_once(layercast: Program, tmp_path: Path) -> None:
    videos = [
        str(clip(tmp_path / f"it's {width}.mp4", width=width, gop=seconds * FPS, seconds=12))
        for width, seconds in ((64, 2), (128, 1), (256, 3))
    ]
    out = tmp_path / "out"
    refusal = layercast("import", *videos, "--out", out, status=2).stderr
    assert "--segment-ms 6000" in refusal and not out.exists()
    assert layercast.json("import", *videos, "--out", out, "--segment-ms", 6000)["segments"] == 2
    new = mended(refusal)
    assert list(new) == videos[::2]
    told = layercast.json("import", videos[1], *new.values(), "--out", tmp_path / "mended")
    assert told["segments"] == 12


@pytest.mark.parametrize(
    "name, options, picture",
    [
        ("open.mp4", "-g 30 -x264-params open-gop=1:b-adapt=0:scenecut=0", NTSC),
        ("odd.webm", "-deadline realtime -pix_fmt yuv420p", "size=127x71:rate=24000/1001"),
        ("still.mp4", "-vf select='not(between(t,0.5,2.5))' -fps_mode vfr -g 1", NTSC),
        ("timeless.avi", "-c:v libx264", NTSC),
    ],
    ids=["open-gop", "odd-sides", "long-pause", "no-times"],
)
def test_the_command_of_a_refusal_mends_the_file(
    layercast: Program, tmp_path: Path, name: str, options: str, picture: str
) -> None:
    video, out = made(tmp_path / name, options, picture), tmp_path / "out"
    (new,) = mended(layercast("import", video, "--out", out, status=2).stderr).values()
    assert layercast.json("import", new, "--out", out)["segments"] == 4


@pytest.mark.parametrize("name", ["a.mp4", "a.mkv"])
def test_half_a_download_is_refused(layercast: Program, tmp_path: Path, name: str) -> None:
    video = clip(tmp_path / name, f"{H264} -movflags faststart")
    video.write_bytes(video.read_bytes()[: video.stat().st_size // 2])
    assert "cut short" in layercast("import", video, "--out", tmp_path / "out", status=2).stderr


@pytest.mark.parametrize(
    "name, codec, kept",
    [
        ("a.ts", H264, 50),
        ("a.m2ts", H264, 188),
        ("a.ts", HEVC, 2 * 188),
    ],
    ids=["in-a-packet", "in-a-longer-packet", "in-a-frame"],
)
def test_a_cut_transport_stream_is_refused(
    layercast: Program, tmp_path: Path, name: str, codec: str, kept: int
) -> None:
    video, out = clip(tmp_path / name, f"{codec} -bf 0", width=256), tmp_path / "out"
    layercast("import", video, "--out", tmp_path / "whole")
    whole = pictures(video)
    os.truncate(video, int(probed(video, "packet=pos")[25]) + kept)
    refusal = layercast("import", video, "--out", out, status=2).stderr
    assert "cut short" in refusal
    command = shlex.split(refusal.splitlines()[-1])
    ffmpeg(*command[1:])
    layercast("import", command[-1], "--out", out)
    pieces = sorted((out / "files").iterdir())
    assert [each for piece in pieces for each in pictures(piece)] == whole[: 25 - (kept <= 188)]


VP9 = "libvpx-vp9 -deadline realtime -keyint_min 10"
FRAGMENTS = "-movflags frag_every_frame+empty_moov"


@pytest.mark.parametrize(
    "name, codec, is_copied",
    [
        ("a.mp4", f"{VP9} {FRAGMENTS}", False),
        ("a.avi", "ffv1", False),
        ("a.ivf", VP9, True),
        ("a.ivf", "libvpx -keyint_min 10", True),
        ("a.avi", "mjpeg", True),
        ("a.avi", "libtheora", True),
        ("a.nut", f"{HEVC} -bf 0", True),
        ("a.nut", "ffv1 -level 1", True),
        ("a.nut", "ffv1 -level 1 -coder 1", True),
    ],
    ids=["fragments", "avi", "vp9", "vp8", "mjpeg", "theora", "hevc", "ffv1", "ffv1-range"],
)
def test_a_file_that_ends_inside_a_frame_is_refused(
    layercast: Program, tmp_path: Path, name: str, codec: str, is_copied: bool
) -> None:
    """After a copy, the container is whole and only the frame itself shows the cut."""
    if codec.split()[0] not in ffmpeg("-encoders"):
        pytest.skip("needs an FFmpeg with that encoder")
    video, out = clip(tmp_path / name, codec, width=256, seconds=2), tmp_path / "out"
    layercast("import", video, "--out", tmp_path / "whole")
    whole = pictures(video)
    at, size = (int(probed(video, f"packet={entry}")[15]) for entry in ("pos", "size"))
    os.truncate(video, at + size * 3 // 4)
    if is_copied:
        cut, video = video, tmp_path / "copy.mkv"
        subprocess.run(["ffmpeg", "-nostdin", "-i", cut, "-c", "copy", video], check=True)
    refusal = layercast("import", video, "--out", out, status=2).stderr
    if codec == "mjpeg" and "damaged frame" in refusal:
        return  # From FFmpeg 7 on, that decoder complains by itself.
    assert "cut short" in refusal
    layercast("import", *mended(refusal).values(), "--out", out)
    pieces = sorted((out / "files").iterdir())
    assert [each for piece in pieces for each in pictures(piece)] == whole[:15]


def test_a_cut_frame_is_named_although_its_picture_differs_between_runs(
    layercast: Program, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """What a decoder makes up depends on its threads. Here the piece's always differs."""
    video, copy = clip(tmp_path / "a.nut", "ffv1 -level 1", 256, seconds=2), tmp_path / "copy.mkv"
    at, size = (int(probed(video, f"packet={entry}")[15]) for entry in ("pos", "size"))
    os.truncate(video, at + size * 3 // 4)
    subprocess.run(["ffmpeg", "-nostdin", "-i", video, "-c", "copy", copy], check=True)
    (tmp_path / "ffmpeg").write_text(
        f"""#!/bin/bash
{shutil.which("ffmpeg")} "$@" || exit
answer=${{@: -1}}
if [[ $* == *seg1-L1.mkv\\ *framehash* ]]; then echo 0,another >> "${{answer#file:}}"; fi
"""
    )
    (tmp_path / "ffmpeg").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    assert "cut short" in layercast("import", copy, "--out", tmp_path / "out", status=2).stderr


def test_a_length_that_looks_like_a_start_code_is_no_damage(
    layercast: Program, tmp_path: Path
) -> None:
    video = tmp_path / "a.mp4"
    ffmpeg("-f", "lavfi", "-i", "testsrc2=s=64x32:r=10:d=2", "-g", FPS, "-qp", 42, video)
    at = int(probed(video, "packet=pos")[FPS])
    assert video.read_bytes()[at : at + 3] == b"\0\0\1"
    layercast("import", video, "--out", tmp_path / "out")


def test_a_superframe_at_the_end_is_no_cut(layercast: Program, tmp_path: Path) -> None:
    """It holds a hidden frame and a shown one, and ends in their index."""
    video, source = tmp_path / "a.ivf", clip(tmp_path / "source.mp4")
    for turn in (1, 2):
        ffmpeg(
            "-y", "-i", source, "-c:v", "libvpx-vp9", "-pass", turn, "-passlogfile", video, video
        )
    data = video.read_bytes()
    ends = accumulate((12 + int(size) for size in probed(video, "packet=size")), initial=32)
    video.write_bytes(data[: next(end for end in ends if data[end - 1] >> 5 == 0b110)])
    layercast("import", video, "--segment-ms", 3000, "--out", tmp_path / "out")


def test_the_whole_frames_of_an_upright_video_stay_upright(
    layercast: Program, tmp_path: Path
) -> None:
    video = turned(clip(tmp_path / "a.mp4", f"{H264} {FRAGMENTS} -bf 0"))
    os.truncate(video, int(probed(video, "packet=pos")[25]) + 20)
    (new,) = mended(layercast("import", video, "--out", tmp_path / "out", status=2).stderr).values()
    assert probed(Path(new), "stream_side_data=rotation") == [-90]


def test_no_switch_of_ffmpeg_7_is_given_a_value(layercast: Program, tmp_path: Path) -> None:
    """FFmpeg 5 and 6 take one after these, and later ones take it for the name of an output."""
    stand_in = tmp_path / "ffmpeg"
    stand_in.write_text(
        '#!/bin/sh\ncase "$*" in *" -autoscale "*|*" -autorotate "*) exit 1;; esac\n'
        f'exec {shutil.which("ffmpeg")} "$@"\n'
    )
    stand_in.chmod(0o755)
    words = [layercast.path, "import", clip(tmp_path / "a.mp4"), "--out", tmp_path / "out"]
    subprocess.run(["env", f"PATH={tmp_path}:{os.environ['PATH']}", *map(str, words)], check=True)


@pytest.mark.parametrize("tail", [bytes(1000), b"\x47\x1f\xff\x10"], ids=["padding", "null-packet"])
def test_what_follows_a_whole_video_is_no_cut(
    layercast: Program, tmp_path: Path, tail: bytes
) -> None:
    video, out = clip(tmp_path / "a.ts"), tmp_path / "out"
    whole = pictures(video)
    video.write_bytes(video.read_bytes() + tail)
    layercast("import", video, "--out", out)
    pieces = sorted((out / "files").iterdir())
    assert [each for piece in pieces for each in pictures(piece)] == whole


def test_zeros_hide_no_cut(layercast: Program, tmp_path: Path) -> None:
    video = clip(tmp_path / "a.ts")
    video.write_bytes(video.read_bytes()[:-20] + bytes(1000))
    assert "cut short" in layercast("import", video, "--out", tmp_path / "out", status=2).stderr


def packets_by_frame(video: Path) -> list[list[bytes]]:
    """The first list has the tables before the video. Later ones are left out."""
    whole = video.read_bytes()
    frames: list[list[bytes]] = [[]]
    for packet in (whole[at : at + 188] for at in range(0, len(whole), 188)):
        if packet[1:3] == b"\x41\x00":
            frames.append([packet])
        elif packet[1:3] == b"\x01\x00" or len(frames) == 1:
            frames[-1].append(packet)
    return frames


@pytest.mark.parametrize(
    "frame, lost, parity",
    [(15, slice(1, 2), 0), (15, slice(None), 16), (20, slice(-1, None), 0)],
    ids=["in-a-frame", "a-whole-frame", "just-before-a-key-frame"],
)
def test_a_transport_stream_that_lost_video_is_refused(
    layercast: Program, tmp_path: Path, frame: int, lost: slice, parity: int
) -> None:
    video = clip(tmp_path / "a.ts", f"{HEVC} -bf 0", width=256)
    frames = packets_by_frame(video)
    del frames[frame][lost]
    video.write_bytes(b"".join(packet + bytes(parity) for each in frames for packet in each))
    refusal = layercast("import", video, "--out", tmp_path / "out", status=2).stderr
    assert "packets of its video are lost" in refusal


@pytest.mark.parametrize("codec", [H264, HEVC], ids=["h264", "hevc"])
def test_joined_pieces_that_count_anew_have_lost_nothing(
    layercast: Program, tmp_path: Path, codec: str
) -> None:
    """Each frame is a piece, and is followed by zeros that fill its last packet with payload."""
    video, out = clip(tmp_path / "a.ts", codec), tmp_path / "out"
    whole = pictures(video)
    joined, *frames = packets_by_frame(video)
    for frame in frames:
        for count, packet in enumerate(frame):
            control, rest = packet[3] & 0xF0 | count % 16, packet[4:]
            if count > 0 and control & 0x20:
                control, rest = control - 0x20, rest[1 + rest[0] :].ljust(184, b"\0")
            joined.append(packet[:3] + bytes([control]) + rest)
    video.write_bytes(b"".join(joined))
    layercast("import", video, "--out", out)
    assert [
        each for piece in sorted((out / "files").iterdir()) for each in pictures(piece)
    ] == whole


def test_bad_input_is_named_and_nothing_is_replaced(layercast: Program, tmp_path: Path) -> None:
    own = tmp_path / "scenario.toml"
    own.write_text("mine")
    ffmpeg("-f", "lavfi", "-i", "sine=duration=1", tmp_path / "sound.mp4")
    for bad in (own, tmp_path / "missing.mp4", tmp_path / "sound.mp4"):
        assert bad.name in layercast("import", bad, "--out", tmp_path / "out", status=2).stderr
    told = layercast("import", clip(tmp_path / "a.mp4"), "--out", tmp_path, status=2).stderr
    assert "exists already" in told and own.read_text() == "mine"


@pytest.mark.parametrize(
    "command", ["simulate", pytest.param("run", marks=pytest.mark.needs(cores=2, faults=True))]
)
def test_three_renditions_reach_a_good_and_a_bad_seat(
    layercast: Program, tmp_path: Path, command: str
) -> None:
    videos = [clip(tmp_path / f"{width}.mp4", width=width) for width in (64, 256, 640)]
    out, run = tmp_path / "out", tmp_path / "run"
    told = layercast.json("import", videos[1], videos[2], videos[0], "--out", out)
    assert told["renditions"] and told["sources"] == list(map(str, videos))
    layercast("plan", told["scenario"])
    # Few phones and a long margin, so that no machine is too slow.
    easy = ("--phones", 20, "--set", "deadline_ms=5000", "--set", "spread_ms=950")
    layercast(command, told["scenario"], *easy, "--out", run)
    seen = []
    for phone, extreme in ((0, max), (19, min)):
        seat, dump = tmp_path / f"seat{phone}.mp4", tmp_path / "dump"
        played = layercast.json("watch", run, "--phone", phone, "--out", seat)["layers"]
        assert probed(seat, "frame=width") == [640] * 3 * FPS
        seen.append(extreme(played))
        segment = played.index(seen[-1])
        layercast("explain", run, "--phone", phone, "--segment", segment, "--dump", dump)
        (file,) = dump.iterdir()
        assert pictures(file) == pictures(videos[seen[-1] - 1])[segment * FPS :][:FPS]
    assert seen[0] == 3 > seen[1]


def test_renditions_must_be_equally_long(layercast: Program, tmp_path: Path) -> None:
    videos = clip(tmp_path / "a.mp4"), clip(tmp_path / "b.mp4", seconds=2)
    told = layercast("import", *videos, "--out", tmp_path / "out", status=2).stderr
    assert "equally long" in told


def test_wide_pixels_keep_the_shape_of_the_picture(layercast: Program, tmp_path: Path) -> None:
    layercast("import", clip(tmp_path / "a.mp4", f"{H264} -vf setsar=3/2"), "--out", tmp_path)
    layercast("simulate", tmp_path / "scenario.toml", "--out", tmp_path / "run")
    layercast("watch", tmp_path / "run", "--phone", 0, "--out", tmp_path / "seat.mp4")
    assert probed(tmp_path / "seat.mp4", "stream=width,height") == [192, 64]


def test_the_ladder_leaves_room_for_the_container(layercast: Program, tmp_path: Path) -> None:
    videos = [clip(tmp_path / f"{width}.mp4", width=width) for width in (64, 128, 256)]
    scenario = layercast.json("import", *videos, "--out", tmp_path)["scenario"]
    told = layercast("ladder", scenario).stdout
    assert re.findall(r"Nobody is promised rendition (\d)", told) == ["2"]
    rows = re.findall(r"(\d) +-maxrate (\d+)k -bufsize (\d+)k +([\d,]+)", told)
    assert len(rows) == 3
    for layer, rate, buffer, most in rows:
        piece = tmp_path / f"files/seg0-L{layer}.mkv"
        container = piece.stat().st_size - sum(probed(piece, "packet=size"))
        left = int(most.replace(",", "")) - container - 125 * (int(rate) + int(buffer))
        assert 0 <= left <= 250


def test_intra_refresh_is_refused_and_mended(layercast: Program, tmp_path: Path) -> None:
    options = f"-c:v {H264} -g 30 -tune zerolatency -intra-refresh 1"
    video = made(tmp_path / "live.mp4", options, "size=320x180:rate=30")
    refusal = layercast("import", video, "--out", tmp_path / "out", status=2).stderr
    [keyed] = mended(refusal).values()
    layercast("import", keyed, "--out", tmp_path / "out")
    assert [len(pictures(piece)) for piece in (tmp_path / "out/files").iterdir()] == [30] * 4


def test_no_command_is_offered_that_loses_frames(layercast: Program, tmp_path: Path) -> None:
    video, joined = clip(tmp_path / "a.mp4"), tmp_path / "joined.mp4"
    ffmpeg("-i", video, "-c", "copy", "-seg_duration", 1, "-f", "dash", tmp_path / "a.mpd")
    *chunks, start = sorted(tmp_path.glob("*.m4s"))
    joined.write_bytes(b"".join(piece.read_bytes() for piece in [start, *chunks, *chunks]))
    refusal = layercast("import", joined, "--out", tmp_path / "out", status=2).stderr
    assert "overlap" in refusal and "\nffmpeg " not in refusal


def test_watch_leaves_no_stump_on_a_full_disk(layercast: Program, tmp_path: Path) -> None:
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("needs a kernel that lets users make namespaces")
    layercast("import", clip(tmp_path / "a.mp4", width=512), "--out", "out", cwd=tmp_path)
    layercast("simulate", "out/scenario.toml", "--out", "run", cwd=tmp_path)
    layercast("watch", "run", "--phone", 0, "--out", "whole.mp4", cwd=tmp_path)
    room = (tmp_path / "whole.mp4").stat().st_size * 17 // 10
    script = (
        f"mkdir disk && mount -t tmpfs -o size={room} none disk &&"
        ' "$0" watch run --phone 0 --out disk/seat.mp4 >&2; echo $?; ls disk'
    )
    command = ["unshare", "-rm", "sh", "-c", script, str(layercast.path)]
    assert subprocess.check_output(command, cwd=tmp_path, text=True) == "4\n"


AV1 = "libaom-av1 -usage realtime -cpu-used 8"


def simulated(layercast: Program, video: Path) -> Path:
    """A run in which every phone gets all of it."""
    out = video.with_suffix("")
    scenario = layercast.json("import", video, "--out", out)["scenario"]
    layercast("simulate", scenario, "--phones", 4, "--set", "group.*.loss=0", "--out", out / "run")
    return out / "run"


def frames_after_mending(layercast: Program, *videos: Path) -> list[int]:
    """In each piece, by segment and then by rendition."""
    out = videos[0].with_name("out")
    new = mended(layercast("import", *videos, "--out", out, status=2).stderr)
    layercast("import", *(new.get(str(video), video) for video in videos), "--out", out)
    return [len(times(piece)) for piece in sorted((out / "files").iterdir())]


def turned(video: Path) -> Path:
    plain = video.read_bytes()
    # The track header's matrix, for a quarter turn. FFmpeg's option for it differs by version.
    at = plain.rindex(b"tkhd") + 44
    video.write_bytes(plain[:at] + struct.pack(">5i", 0, 65536, 0, -65536, 0) + plain[at + 20 :])
    return video


def test_mending_keeps_frames_whose_size_changes(layercast: Program, tmp_path: Path) -> None:
    for width in (64, 128):
        clip(tmp_path / f"{width}.ivf", "libvpx", width, gop=100, seconds=2)
    (tmp_path / "list.txt").write_text("file 64.ivf\nfile 128.ivf\nfile 64.ivf\n")
    ffmpeg("-f", "concat", "-i", tmp_path / "list.txt", "-c", "copy", tmp_path / "call.webm")
    assert frames_after_mending(layercast, tmp_path / "call.webm") == [FPS] * 6


@pytest.mark.parametrize("codec", [H264, AV1], ids=["h264", "av1"])
def test_trimmed_frames_stay_off_air(layercast: Program, tmp_path: Path, codec: str) -> None:
    ffmpeg("-ss", 1.4, "-i", clip(tmp_path / "a.mp4", codec), "-c", "copy", tmp_path / "cut.mp4")
    assert frames_after_mending(layercast, tmp_path / "cut.mp4") == [10, 6]


@pytest.mark.parametrize("late", [2, 5])
def test_video_after_its_sound_stays_in_step(layercast: Program, tmp_path: Path, late: int) -> None:
    silent, high, low = clip(tmp_path / "a.mp4", seconds=2), tmp_path / "b.mp4", tmp_path / "c.mp4"
    ffmpeg("-itsoffset", late / FPS, "-i", silent, *"-f lavfi -i sine=d=2 -c:v copy".split(), high)
    ffmpeg("-i", high, "-c:v", *H264.split(), "-g", FPS, "-fps_mode", "cfr", low)
    assert frames_after_mending(layercast, low, high) == [FPS] * 4 + [late] * 2
    assert layercast.json("import", silent, high, "--out", tmp_path / "no gap")["segments"] == 2


def test_a_hole_in_a_webm_is_refused(layercast: Program, tmp_path: Path) -> None:
    video = clip(tmp_path / "a.webm", "libvpx", width=256)
    data = video.read_bytes()
    at = len(data) * 2 // 5
    video.write_bytes(data[:at] + bytes(8192) + data[at + 8192 :])
    assert "damaged" in layercast("import", video, "--out", tmp_path / "out", status=2).stderr


def test_several_tracks_are_parted(layercast: Program, tmp_path: Path) -> None:
    low, high = (clip(tmp_path / f"{width}.mp4", width=width) for width in (64, 128))
    ffmpeg("-i", low, "-i", high, "-map", 0, "-map", 1, "-c", "copy", tmp_path / "both.mp4")
    mended(layercast("import", tmp_path / "both.mp4", "--out", tmp_path / "out", status=2).stderr)
    parts = sorted(tmp_path.glob("both.mp4-*"))
    assert list(map(pictures, parts)) == [pictures(low), pictures(high)]
    assert layercast.json("import", *parts, "--out", tmp_path / "out")["renditions"]


def test_av1_keeps_its_shape_and_pace(layercast: Program, tmp_path: Path) -> None:
    uneven = f"{AV1} -vf select='lt(mod(n,10),4)+eq(mod(n,10),9)' -fps_mode vfr {EACH_SECOND}"
    for video, shape in (
        (turned(clip(tmp_path / "upright.mp4", AV1, seconds=1)), [64, 128]),
        (clip(tmp_path / "wide.mp4", f"{AV1} -vf setsar=3/2", seconds=1), [192, 64]),
        (clip(tmp_path / "uneven.mp4", uneven, seconds=2), [128, 64]),
    ):
        seat = video.with_suffix(".seat.mp4")
        layercast("watch", simulated(layercast, video), "--phone", 0, "--out", seat)
        assert probed(seat, "stream=width,height") == shape
        assert times(seat) == pytest.approx(times(video), abs=0.002)


def test_an_interrupted_import_leaves_no_draft(layercast: Program, tmp_path: Path) -> None:
    video, out = clip(tmp_path / "a.mp4"), tmp_path / "out"
    with subprocess.Popen([layercast.path, "import", video, "--out", out]) as command:
        while command.poll() is None and not any(tmp_path.glob("out/*")):
            sleep(0.001)
        command.send_signal(signal.SIGKILL)
    if not (out / "scenario.toml").exists():
        layercast("import", video, "--out", out)
    assert sorted(file.name for file in out.iterdir()) == ["files", "scenario.toml", "sizes.csv"]


def test_a_dump_leaves_nothing_of_the_last(layercast: Program, tmp_path: Path) -> None:
    for name, codec in (("a.mp4", AV1), ("b.mp4", H264)):
        run = simulated(layercast, clip(tmp_path / name, codec, seconds=1))
        layercast("explain", run, "--phone", 0, "--segment", 0, "--dump", tmp_path / "dump")
    assert [file.name for file in (tmp_path / "dump").iterdir()] == ["layer1.bin"]


@pytest.mark.needs(cores=2, faults=True)
def test_a_segment_with_no_plan_is_black(layercast: Program, tmp_path: Path) -> None:
    video, run = clip(tmp_path / "a.mp4", seconds=12), tmp_path / "run"
    scenario = layercast.json("import", video, "--out", tmp_path / "out")["scenario"]
    faults = ",".join(f'{{at_s=1,action="kill",node="store-{n}",for_s=7}}' for n in (1, 2))
    settings = ("plan_ahead=3", "spread_ms=400", "budget=220", f"fault=[{faults}]")
    options = [word for setting in settings for word in ("--set", setting)]
    layercast("run", scenario, "--phones", 8, *options, "--out", run, status=1)
    with closing(sqlite3.connect(run / "plans.db")) as plans:
        unplanned = set(range(12)) - {row[0] for row in plans.execute("SELECT segment FROM plans")}
    layers = layercast.json("watch", run, "--phone", 0, "--out", tmp_path / "seat.mp4")["layers"]
    assert {layers[segment] for segment in unplanned} == {0}
    assert 1 in layers and len(times(tmp_path / "seat.mp4")) == 12 * FPS


def test_watch_refuses_a_playlist(layercast: Program, tmp_path: Path) -> None:
    run = simulated(layercast, clip(tmp_path / "a.mp4", seconds=1))
    for name in ("seat.m3u8", "seat.mpd"):
        told = layercast("watch", run, "--phone", 0, "--out", tmp_path / name, status=2).stderr
        assert "several files" in told and not any(tmp_path.glob("seat*"))


def test_vp8_beside_an_upright_video_is_mended(layercast: Program, tmp_path: Path) -> None:
    videos = turned(clip(tmp_path / "a.mp4")), clip(tmp_path / "b.webm", "libvpx -keyint_min 10")
    assert frames_after_mending(layercast, *videos) == [FPS] * 6


def test_want_of_memory_is_not_blamed_on_the_video(layercast: Program, tmp_path: Path) -> None:
    """FFmpeg's libraries alone take more than its limit here."""
    limited = tmp_path / "ffprobe"
    limited.write_text(f'#!/bin/sh\nulimit -v 20000\nexec {shutil.which("ffprobe")} "$@"\n')
    limited.chmod(0o755)
    command = map(str, [layercast.path, "import", clip(tmp_path / "a.mp4"), "--out", tmp_path])
    assert subprocess.run(["env", f"PATH={tmp_path}", *command]).returncode == 4


def test_an_encrypted_video_is_refused(layercast: Program, tmp_path: Path) -> None:
    keys = f"-encryption_key {'1' * 32} -encryption_kid {'2' * 32}"
    video = clip(tmp_path / "a.mp4", f"{H264} -encryption_scheme cenc-aes-ctr {keys}")
    assert video.name in layercast("import", video, "--out", tmp_path / "out", status=2).stderr


def test_av1_with_a_packet_for_each_layer_is_refused(layercast: Program, tmp_path: Path) -> None:
    encoder = layercast.path.with_name("scalable_av1")
    if not encoder.exists():
        pytest.skip("needs the package libaom-dev")
    raw = clip(tmp_path / "a.yuv", "rawvideo", width=256, seconds=2)
    stream = subprocess.check_output([encoder], input=raw.read_bytes())
    packets: list[bytes] = []
    begin = at = 0
    while at < len(stream):
        is_frame, size, shift = stream[at] >> 3 == 6, 0, 0
        at += 2 if stream[at] & 4 else 1
        while shift == 0 or stream[at - 1] > 127:
            size, shift, at = size | (stream[at] & 127) << shift, shift + 7, at + 1
        at += size
        if is_frame:
            packets.append(struct.pack("<IQ", at - begin, len(packets) // 3) + stream[begin:at])
            begin = at
    head = struct.pack("<4s2H4s2H4I", b"DKIF", 0, 32, b"AV01", 256, 128, FPS, 1, len(packets), 0)
    (tmp_path / "a.ivf").write_bytes(head + b"".join(packets))
    ffmpeg("-i", tmp_path / "a.ivf", "-c", "copy", tmp_path / "a.webm")
    told = layercast("import", tmp_path / "a.webm", "--out", tmp_path / "out", status=2).stderr
    assert "does not play alone" in told


def test_spatial_layers_keep_their_shape_and_pace(layercast: Program, tmp_path: Path) -> None:
    stream, flat = scalable_stream(layercast, tmp_path), tmp_path / "flat.mp4"
    uneven = r"setts=ts=round((floor(N/10)+pow(mod(N\,10)/10\,2))/TB)"
    ffmpeg("-framerate", 100, "-i", stream, "-c", "copy", "-bsf:v", uneven, "-aspect", 3, flat)
    video, seat = turned(flat), tmp_path / "seat.mp4"
    layercast("watch", simulated(layercast, video), "--phone", 0, "--out", seat)
    assert probed(seat, "stream=width,height") == [128, 384]
    assert times(seat) == pytest.approx(times(video), abs=0.002)
    for file in video, seat:
        first = "-frames 1 -vf format=gray,scale=4:4:flags=area -f rawvideo"
        ffmpeg("-i", file, *first.split(), f"{file}.raw")
    corners = [list(Path(f"{file}.raw").read_bytes()) for file in (video, seat)]
    assert corners[1] == pytest.approx(corners[0], abs=8)


@pytest.mark.parametrize("codec", [H264, "libvpx-vp9 -deadline realtime"])
def test_a_frame_that_cannot_be_decoded_is_refused(
    layercast: Program, tmp_path: Path, codec: str
) -> None:
    video = clip(tmp_path / "a.mp4", f"{codec} -bf 0")
    at, size = (int(probed(video, f"packet={entry}")[19]) for entry in ("pos", "size"))
    data = video.read_bytes()
    video.write_bytes(data[:at] + bytes(size) + data[at + size :])
    refusal = layercast("import", video, "--out", tmp_path / "out", status=2).stderr
    assert "damaged" in refusal and "Intra refresh" not in refusal


def test_a_signal_leaves_no_work_folder(layercast: Program, tmp_path: Path) -> None:
    """FFmpeg's stand-in sends it, and waits until the command has ended."""
    video, out = clip(tmp_path / "a.mp4", seconds=1), tmp_path / "unfinished"
    watch = "watch", simulated(layercast, video), "--phone", 0, "--out", out / "seat.mp4"
    stand_in = tmp_path / "ffmpeg"
    stand_in.write_text("#!/bin/sh\nkill $PPID\nwhile kill -0 $PPID; do sleep 0.01; done\n")
    stand_in.chmod(0o755)
    for words in ("import", video, "--out", out), watch:
        command = ["env", f"PATH={tmp_path}:{os.environ['PATH']}", layercast.path, *words]
        assert subprocess.run(list(map(str, command))).returncode == -signal.SIGTERM
        assert list(out.iterdir()) == []


def test_an_import_takes_over_from_one_killed_between_its_moves(
    layercast: Program, tmp_path: Path
) -> None:
    video, out = clip(tmp_path / "a.mp4", seconds=1), tmp_path / "out"
    layercast("import", video, "--out", out)
    (out / ".unfinished-import").mkdir()
    (out / "scenario.toml").rename(out / ".unfinished-import/scenario.toml")
    layercast("import", video, "--out", out)
    assert sorted(file.name for file in out.iterdir()) == ["files", "scenario.toml", "sizes.csv"]


def test_watch_keeps_pictures_that_grow_or_change_shape(layercast: Program, tmp_path: Path) -> None:
    joined, seat = tmp_path / "joined.ts", tmp_path / "seat.mp4"
    for second, size in enumerate(("64x32", "256x128", "64x64")):
        codec = f"{H264} -bf 0 -s {size} -vf setsar=1 -aspect {size.replace('x', ':')}"
        part = clip(tmp_path / f"{size}.ts", f"{codec} -output_ts_offset {second}", seconds=1)
        with joined.open("ab") as file:
            file.write(part.read_bytes())
    layercast("watch", simulated(layercast, joined), "--phone", 0, "--out", seat)
    assert probed(seat, "stream=width,height") == [256, 128]
    edge = ffmpeg(
        "-i", seat, "-vf", "crop=32:128:0:0,lutyuv=y=gt(val\\,20):u=0:v=0", "-f", "framemd5", "-"
    )
    edges = [line.split(",")[5] for line in edge.splitlines() if not line.startswith("#")]
    assert [each == edges[-1] for each in edges] == [False] * 2 * FPS + [True] * FPS


CODECS = [
    (f"{H264} -bf 3", "mp4"),
    (f"{H264} -x264-params open-gop=1", "mkv"),
    (f"{H264} -tune zerolatency -intra-refresh 1", "ts"),
    ("libx265 -x265-params log-level=none:pools=none", "mov"),
    ("libvpx -deadline realtime", "webm"),
    ("libvpx-vp9 -deadline realtime", "mp4"),
    (AV1, "mkv"),
]


@pytest.mark.parametrize("seed", range(2 * len(CODECS)))
def test_generated_clips_come_back_frame_for_frame(
    layercast: Program, tmp_path: Path, seed: int
) -> None:
    """Or their mended copies do, which have no fewer frames."""
    draw = random.Random(seed)
    codec, suffix = CODECS[seed % len(CODECS)]
    keys = draw.choice([EACH_SECOND, EACH_SECOND, f"-g {draw.randrange(5, 50)}"])
    options = f"-c:v {codec} {keys} -pix_fmt yuv420p {draw.choice(['', '', UNEVEN])}"
    options += f" -t {draw.uniform(2.2, 3.5):.2f} {draw.choice(['', '-an'])}"
    picture = f"size=96x{draw.choice([64, 128])}:rate={draw.choice([10, 25, '30000/1001'])}"
    video, out = made(tmp_path / f"a.{suffix}", options, picture), tmp_path / "out"
    if suffix in ("mp4", "mov") and draw.random() < 0.5:
        ffmpeg("-ss", 0.4, "-i", video, "-c", "copy", video := tmp_path / f"trimmed.{suffix}")
    frames = len(pictures(video))
    first_try = layercast.start("import", video, "--out", out)
    refusal = first_try.communicate()[1]
    if first_try.returncode != 0:
        video = Path(mended(refusal)[str(video)])
        layercast("import", video, "--out", out)
    run = tmp_path / "run"
    layercast("simulate", out / "scenario.toml", "--phones=4", "--set=group.*.loss=0", "--out", run)
    seen = []
    for segment in range(len(list((out / "files").glob("seg*")))):
        dump = tmp_path / f"dump{segment}"
        layercast("explain", run, "--phone", 0, "--segment", segment, "--dump", dump)
        seen += pictures(next(dump.glob("play*"), dump / "layer1.bin"))
    assert seen == pictures(video) and len(seen) >= frames
