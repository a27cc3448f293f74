"""`send` and `receive` with real video, over loopback. FFmpeg makes the video and judges it."""

import json
import os
import random
import re
import select
import shlex
import shutil
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from browser import Browser, await_that
from program import EXAMPLES, ROOT, Program
from studio import PICTURES_IN_SEGMENT, Studio, encode, lines_of, pictures, sound, wait_for

pytestmark = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the package ffmpeg")

ONE_RENDITION = (
    "--set=video.layer_kbps=[700]",
    "--set=group.near.target_layer=1",
    "--set=budget=150",
)


@pytest.fixture
def renditions(tmp_path: Path) -> list[Path]:
    """Only the second reorders its pictures, so FFmpeg gives it other timestamps."""
    return [
        encode(
            tmp_path / "low.ts", 4, "-s", "160x90", "-bf", 0, "-maxrate", "80k", "-bufsize", "8k"
        ),
        encode(tmp_path / "high.ts", 4, "-an", "-maxrate", "400k", "-bufsize", "40k"),
    ]


@pytest.mark.needs(faults=True)
@pytest.mark.parametrize("signed", ["packet", "layer"])
def test_the_output_is_the_input_frame_for_frame_through_changes_of_quality(
    studio: Studio, renditions: list[Path], signed: str
) -> None:
    studio.scenario.write_text(f'coding.sign = "{signed}"\n{studio.scenario.read_text()}')
    studio.open_session()
    assert json.loads(studio.session.read_text())["signs_each_packet"] == (signed == "packet")
    receiver = studio.receive()
    sender = studio.start(*studio.send_words(*renditions))
    chance, heard = random.Random(1), iter(range(10**9))
    studio.pass_on(
        lambda: sender.poll() is not None,
        lambda: next(heard) // 360 % 2 == 1 and chance.random() < 0.3,
    )
    assert sender.returncode == 0
    played = [line["rendition"] for line in studio.end(receiver)]
    assert len(played) == 20 and set(played) == {1, 2}

    sources = [pictures(file) for file in renditions]
    expected = [sources[played[index // PICTURES_IN_SEGMENT] - 1][index] for index in range(100)]
    assert pictures(studio.folder / "out.ts") == expected
    assert sound(studio.folder / "out.ts") == sound(renditions[0])


@pytest.mark.needs(faults=True)
def test_a_killed_sender_goes_on_with_new_numbers_and_the_same_receiver(
    studio: Studio, renditions: list[Path]
) -> None:
    studio.open_session()
    session = studio.session.read_bytes()
    receiver = studio.receive()
    words = studio.send_words(*renditions)
    first = studio.start(*words)
    studio.pass_on(lambda: len(lines_of(studio.folder / "received")) >= 2)
    first.send_signal(signal.SIGSTOP)
    assert "is on air" in studio.layercast(*words, status=4).stderr
    first.kill()
    first.wait()
    before = len(lines_of(studio.folder / "sent"))

    second = studio.start(*words)
    studio.pass_on(lambda: second.poll() is not None)
    played = {line["segment"]: line["rendition"] for line in studio.end(receiver)}
    numbers = [line["segment"] for line in lines_of(studio.folder / "sent")]
    assert numbers == sorted(set(numbers)) and studio.session.read_bytes() == session
    assert [played[number] for number in numbers[before:]] == [2] * 20
    assert pictures(studio.folder / "out.ts")[-100:] == pictures(renditions[1])
    assert os.stat(f"{studio.session}.state").st_mode & 0o077 == 0


def test_a_segment_that_is_too_large_keeps_its_lowest_rendition(
    studio: Studio, tmp_path: Path
) -> None:
    low = encode(tmp_path / "low.ts", 0.6, "-s", "160x90", "-maxrate", "80k", "-bufsize", "8k")
    heavy = ("-an", "-vf", "noise=alls=60:allf=t", "-crf", 10)
    told = studio.layercast(
        *studio.send_words(low, encode(tmp_path / "heavy.ts", 0.6, *heavy))
    ).stderr
    assert [(line["sent"], line["dropped"]) for line in lines_of(tmp_path / "sent")] == [
        ([1], [2])
    ] * 3

    advice = told[told.index("-maxrate") :].split()[:4]
    told = studio.layercast(
        *studio.send_words(low, encode(tmp_path / "lighter.ts", 0.6, *heavy, *advice))
    ).stderr
    assert [line["sent"] for line in lines_of(tmp_path / "sent")[3:]] == [[1, 2]] * 3, told

    words = studio.send_words(low, tmp_path / "heavy.ts")
    told = studio.layercast(*words, "--set=coding.packets=[25, 47]").stderr
    assert "Raise coding.packets" in told and "Left out (too large): 15 pictures" in told


@pytest.mark.needs(faults=True)
def test_what_a_live_encoder_gives_at_its_end_is_all_sent_but_a_long_rush_is_not(
    studio: Studio, tmp_path: Path
) -> None:
    for seconds in 1.6, 8:
        video = encode(tmp_path / f"{seconds}.ts", seconds, "-s", "160x90", "-crf", 40)
        (tmp_path / "sent").unlink(missing_ok=True)
        with subprocess.Popen(["cat", video], stdout=subprocess.PIPE) as rush:
            words = [*studio.send_words("-"), *ONE_RENDITION]
            told = studio.layercast(*words, stdin=rush.stdout).stderr
        sent = lines_of(tmp_path / "sent")
        assert len(sent) + sum(line["skipped"] for line in sent) == seconds * 5
        assert ("-re" in told) == any(line["skipped"] for line in sent) == (seconds == 8)


def test_a_stalled_encoder_gives_its_last_segment_and_a_named_pipe_takes_a_new_one(
    studio: Studio, tmp_path: Path
) -> None:
    """Each piece is one segment, and no key frame follows it."""
    piece = encode(tmp_path / "piece.ts", 0.2, "-s", "160x90", "-crf", 40).read_bytes()
    low, high = tmp_path / "low", tmp_path / "high"
    os.mkfifo(low)
    os.mkfifo(high)
    sender = studio.start(*studio.send_words(low, high))
    with low.open("wb", buffering=0) as stalling:
        for count in 1, 2:
            stalling.write(piece)
            high.write_bytes(piece)
            wait_for(lambda: len(lines_of(tmp_path / "sent")) >= count)
    assert sender.wait(timeout=120) == 0
    assert [line["sent"] for line in lines_of(tmp_path / "sent")] == [[1, 2]] * 2


@pytest.mark.parametrize(
    "codec, fault",
    [
        ("libx265 -force_key_frames expr:gte(t,n_forced*0.2)", "no key frame"),
        ("libx265 -g 5", "open GOPs"),
        ("mpeg2video -bf 2 -g 6", "open GOPs"),
    ],
)
def test_the_cure_for_key_frames_works(
    studio: Studio, tmp_path: Path, codec: str, fault: str
) -> None:
    def told_of(*options: str) -> str:
        video, source = tmp_path / "video.ts", "testsrc2=64x64:rate=25:d=0.8"
        words = ["ffmpeg", "-y", "-f", "lavfi", "-i", source, "-c:v", *codec.split(), *options]
        subprocess.run([*words, video], stdin=subprocess.DEVNULL, capture_output=True, check=True)
        return studio.start(*studio.send_words(video), *ONE_RENDITION).communicate()[1]

    told = told_of()
    assert fault in told
    cure = re.findall(r"give ffmpeg (.*?)(?:, or |\n)", told)[0]
    told = told_of(*shlex.split(cure))
    assert "ffmpeg" not in told and "segment" in told
    # Three times 0.2 is a little more than 0.6, and yet no key frame is late.
    words = "ffprobe -v error -show_entries frame=key_frame -of json".split()
    frames = json.loads(subprocess.check_output([*words, tmp_path / "video.ts"]))["frames"]
    assert [index for index, frame in enumerate(frames) if frame["key_frame"]] == [0, 5, 10, 15]


def test_bad_input_is_named_with_its_cure(studio: Studio, tmp_path: Path) -> None:
    good = encode(tmp_path / "good.ts", 0.4, "-s", "160x90")
    sparse = encode(tmp_path / "sparse.ts", 1, "-g", 250)
    other = encode(tmp_path / "other.mkv", 1, "-crf", 5)
    for words, cure in [
        (studio.send_words(good), "give one for each"),
        (studio.send_words(good, tmp_path / "absent"), "cannot read"),
        (studio.send_words(sparse, good), "n_forced*0.2"),
        (studio.send_words(other, good), "-f mpegts"),
        ([*studio.send_words(good, sparse), "--set", "video.renditions=false"], "renditions=true"),
        ([*studio.send_words(good, sparse), "--interface", "nowhere"], "ip address"),
        ([*studio.send_words(good, sparse), "--state", good], "no state file"),
        (["send", "--to", studio.to, "--session", studio.session], "or else --cluster"),
        ([*studio.send_words(good, sparse), "--cluster", tmp_path], "takes no SCENARIO"),
        (["send", EXAMPLES / "three-cameras.toml", *studio.send_words(good)[2:]], "[[stream]]"),
        (["receive", studio.scenario], "not a session"),
        (["receive", studio.session, "--http", "localhost"], "a port such as 8080"),
        (["receive", studio.session, "--stream", "pit"], "leave --stream out"),
        (["receive", studio.session, "--out", good], "left alone"),
        (["receive", studio.session, "--stats", good, "--timeout=1"], "another --stats"),
    ]:
        assert cure in studio.layercast(*words, status=2).stderr
    studio.layercast(*studio.send_words(good, sparse), "--set", "budget=30", status=3)
    assert not lines_of(tmp_path / "sent") and not select.select([studio.relay], [], [], 0)[0]


MODES = """
[[mode]]
name = "sturdy"
packet_bytes = 500

[[mode]]
name = "fast"
packet_bytes = 900
"""


def test_a_cap_and_one_mode_work_and_several_modes_are_refused(
    studio: Studio, tmp_path: Path
) -> None:
    low = encode(tmp_path / "low.ts", 0.4, "-s", "160x90", "-maxrate", "80k", "-bufsize", "8k")
    high = encode(tmp_path / "high.ts", 0.4, "-an", "-maxrate", "400k", "-bufsize", "40k")
    words = studio.send_words(low, high)
    studio.layercast(*words, "--set=video.capped=true", "--set=video.variation=0.1")
    studio.layercast(*words, "--set=budget=66", "--best-effort")
    studio.scenario.write_text(
        studio.scenario.read_text().replace("packet_bytes = 500", "") + MODES
    )
    assert "--set coding.mode=sturdy" in studio.layercast(*words, status=2).stderr
    assert "must send it in fast" in studio.layercast(*words, "--set=coding.mode=fast").stderr
    assert [line["sent"] for line in lines_of(tmp_path / "sent")] == [[1, 2]] * 6


ON_NR = """
carrier = { standard = "nr-mbs", mhz = 20, spacing_khz = 30, share = 0.25, mcs = [14] }
[video]
layer_kbps = [900]
[[group]]
name = "all"
phones = 10
target_layer = 1
sinr_db = 20
fading = false
"""


@pytest.mark.needs(cores=2, faults=True)
def test_a_small_mtu_and_no_multicast_get_their_cures_and_a_carrier_may_fragment(
    studio: Studio, tmp_path: Path
) -> None:
    low, high = (
        encode(tmp_path / name, 0.4, "-s", "160x90", "-crf", 40) for name in ("1.ts", "2.ts")
    )

    def send_where_mtu_is(mtu: int, *words: object) -> subprocess.CompletedProcess[str]:
        script = f'ip link set lo up mtu {mtu} && exec "$@"'
        line = ["unshare", "-rn", "sh", "-c", script, "sh", studio.layercast.path, *words]
        return subprocess.run(list(map(str, line)), capture_output=True, text=True, timeout=600)

    words = studio.send_words(low, high)
    refusal = send_where_mtu_is(600, *words)
    assert refusal.returncode == 2 and "lower packet_bytes to" in refusal.stderr
    cure = f"--set=packet_bytes={refusal.stderr.split()[-1]}"
    assert send_where_mtu_is(600, *words, cure, "--set=budget=100").returncode == 0

    group = ["udp://239.1.1.1:5004" if word == studio.to else word for word in words]
    assert "--interface" in send_where_mtu_is(1500, *group).stderr

    studio.scenario.write_text(ON_NR)
    sent = send_where_mtu_is(1500, *studio.send_words(low))
    assert sent.returncode == 0 and "does not take" not in sent.stderr, sent.stderr
    refusal = send_where_mtu_is(600, *studio.send_words(low))
    assert refusal.returncode == 2 and "the plan pays for" in refusal.stderr


@pytest.mark.skipif(not shutil.which("strace"), reason="needs the package strace")
def test_no_packet_leaves_before_its_segment_is_synced(studio: Studio, tmp_path: Path) -> None:
    """Each sync is made to take longer than a segment, so no packet could wait for it by chance."""
    low, high = (
        encode(tmp_path / name, 0.6, "-s", "160x90", "-crf", 40) for name in ("1.ts", "2.ts")
    )
    calls, syncs = tmp_path / "calls", "fsync,fdatasync"
    strace: list[object] = ["strace", "-f", "-y", "-s", 4096, "-o", calls, "-e"]
    strace += [f"trace=write,sendto,/^rename,{syncs}", "-e", f"inject={syncs}:delay_enter=150ms"]
    words = [*strace, studio.layercast.path, *studio.send_words(low, high), "--set=spread_ms=0"]
    subprocess.run(list(map(str, words)), check=True, timeout=600)

    # A state is safe once it is written, synced, put in place, and its folder is synced.
    steps = [r"sync.*= 0", r"rename.*= 0", r"sync.*= 0"]
    sent = lines_of(tmp_path / "sent")
    unwritten, left, allowed, packets = list(sent), [], 0, 0
    for call in calls.read_text().splitlines():
        if "write(" in call and "layercast_state" in call and "last" in call:
            segment, left = unwritten.pop(0), list(steps)
            stored = f'"segment":{segment["segment"]},"plan":{int(segment["plan"], 16)},'
            assert stored in call.replace("\\", "")
        elif left and re.search(left[0], call):
            left.pop(0)
            allowed += 0 if left else segment["packets"]
        elif "sendto(" in call and "AF_INET" in call:
            packets += 1
            assert packets <= allowed
    assert len(sent) == 3 and not unwritten and packets > 0


WATCH = """
const video = document.querySelector("video");
window.widths = new Set();
video.addEventListener("resize", () => widths.add(video.videoWidth));
"""
PLAYED = """
const video = document.querySelector("video");
return widths.has(160) && widths.has(320) && video.webkitAudioDecodedByteCount > 0 &&
  video.getVideoPlaybackQuality().totalVideoFrames > 75 &&
  video.buffered.length === 1 && video.buffered.end(0) - video.buffered.start(0) > 4;
"""
SKIPPED_AT_THE_START = """
const video = document.querySelector("video");
return video.played.start(0) - video.buffered.start(0);
"""


@pytest.mark.needs(faults=True)
@pytest.mark.parametrize(
    "before, muxdelay",
    [("", 1.2), ("delete window.MediaSource", 0.7)],
    ids=["as-built", "own-player"],
)
def test_a_browser_plays_the_page_through_changes_of_quality(
    studio: Studio, browser: Browser, tmp_path: Path, before: str, muxdelay: float
) -> None:
    """The video outlasts the test, which ends as soon as the browser has shown enough of it.

    FFmpeg holds sound back for half of `muxdelay`, so the pictures begin after the playlist says.
    """
    small = ("-s", "160x90", "-maxrate", "80k", "-bufsize", "8k")
    low = encode(tmp_path / "low.ts", 40, *small, "-muxdelay", muxdelay)
    large = ("-an", "-maxrate", "400k", "-bufsize", "40k")
    high = encode(tmp_path / "high.ts", 40, *large, "-muxdelay", muxdelay)
    studio.open_session()
    receiver = studio.receive("--http", 0)
    assert receiver.stderr
    url = receiver.stderr.readline().split()[-1]
    assert url.startswith("http://127.0.0.1:")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(urllib.error.HTTPError, match="403"):
        direct.open(urllib.request.Request(url, headers={"Host": "example.org"}))

    browser.open(url)
    if before and not browser.run("return new Audio().canPlayType('application/x-mpegurl')"):
        pytest.skip("this Chromium has no HLS of its own")
    browser.run(f"{before}; {WATCH}")
    sender = studio.start(*studio.send_words(low, high))
    chance, heard = random.Random(1), iter(range(10**9))
    with studio.relaying(lambda: next(heard) // 360 % 2 == 1 and chance.random() < 0.3):
        await_that(lambda: browser.run(PLAYED) or sender.poll() is not None)
        assert browser.run(PLAYED)
    assert browser.run(SKIPPED_AT_THE_START) < 1
    assert "in rendition 2" in browser.text("p")
    browser.assert_sound()


SHOWN = 'return document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames'


@pytest.mark.needs(faults=True)
def test_the_page_plays_on_after_a_restart_of_the_receiver_and_tells_of_the_end(
    studio: Studio, browser: Browser, tmp_path: Path
) -> None:
    """The second video has no sound, and earlier timestamps."""
    small = ("-s", "160x90", "-crf", 40)
    videos = (
        encode(tmp_path / "first.ts", 60, *small, "-output_ts_offset", 600),
        encode(tmp_path / "second.ts", 60, *small, "-an"),
    )
    (tmp_path / "none").touch()
    studio.layercast(*studio.send_words(tmp_path / "none"), *ONE_RENDITION, status=2)
    port = "0"
    with studio.relaying():
        for video in videos:
            (tmp_path / "out.ts").unlink(missing_ok=True)
            receiver = studio.receive("--http", port)
            assert receiver.stderr
            url = receiver.stderr.readline().split()[-1]
            if port == "0":
                browser.open(url)
            port = url.split(":")[-1].strip("/")
            sender = studio.start(*studio.send_words(video), *ONE_RENDITION)
            counts = [browser.run(SHOWN)]

            def has_played() -> bool:
                counts.append(browser.run(SHOWN))
                is_long = sum(max(0, b - a) for a, b in zip(counts, counts[1:])) > 25
                return is_long and (video == videos[0] or counts != sorted(counts))

            await_that(lambda: has_played() or sender.poll() is not None)
            assert sender.poll() is None and "s further behind" in browser.text("p")
            sender.kill()
            await_that(lambda: "has stopped" in browser.text("p"))
            receiver.kill()
            receiver.wait()


@pytest.mark.needs(faults=True)
def test_a_segment_that_the_player_did_not_take_is_a_miss(studio: Studio, tmp_path: Path) -> None:
    """Its reader has gone before the first."""
    video = encode(tmp_path / "in.ts", 2, "-s", "160x90", "-crf", 40)
    (tmp_path / "none").touch()
    scenario = (*ONE_RENDITION, "--set=deadline_ms=3000")
    studio.layercast(*studio.send_words(tmp_path / "none"), *scenario, status=2)
    receiver = studio.start("receive", studio.session, "--from", f"udp://127.0.0.1:{studio.port}")
    assert receiver.stdout and receiver.stderr and "Listening" in receiver.stderr.readline()
    receiver.stdout.close()
    studio.start(*studio.send_words(video), *scenario)
    studio.pass_on(lambda: receiver.poll() is not None)
    assert re.search(r"Segments: 0 in \w+ 1, [1-9]\d* missed", receiver.stderr.read())


@pytest.mark.needs(cores=3, faults=True)
def test_three_seats_get_their_renditions_across_namespaces(
    layercast: Program, tmp_path: Path
) -> None:
    """The short form of the trial. A seat that is planned for 99.5% must get a half."""
    trial = ["unshare", "-rn", sys.executable, ROOT / "bench/live_trial.py", tmp_path / "trial"]
    environment = {**os.environ, "LAYERCAST": str(layercast.path)}
    subprocess.run([*map(str, trial), "--seconds=8"], env=environment, check=True, timeout=600)
    for target, seat in zip(
        (3, 2, 1), json.loads((tmp_path / "trial/result.json").read_text())["seats"]
    ):
        got = {int(rendition): count for rendition, count in seat["segments_by_rendition"].items()}
        assert sum(count for rendition, count in got.items() if rendition >= target) >= 4, seat
        assert seat["foreign"] == 0 and seat["pictures"] >= 100 and seat["frames_of_sound"] >= 100


@pytest.mark.needs(cores=2, faults=True)
def test_the_example_shows_a_test_picture_with_sound(layercast: Program, tmp_path: Path) -> None:
    script = 'ip link set lo up && exec "$@"'
    words = ["unshare", "-rn", "sh", "-c", script, "sh", str(EXAMPLES / "live.sh"), "4"]
    with (tmp_path / "shown.ts").open("wb") as shown:
        environment = {**os.environ, "LAYERCAST": str(layercast.path)}
        subprocess.run(words, env=environment, stdout=shown, check=True, timeout=600)
    assert len(pictures(tmp_path / "shown.ts")) >= 25 and sound(tmp_path / "shown.ts")
