"""`import` and `watch` keep a video's frames, times and look."""

import struct
import subprocess

from cases.harness.case import CONTROL, RIGHT, TMP, conclude, finish, need, write
from cases.harness.commands import as_json, call, sets
from cases.marks import case

KEYS = "-force_key_frames 0,1,2,3,4 -sc_threshold 0 -bf 0"
# A frame's brightness tells its time.
CLOCK = "color=s=64x48:r=25:d=5,format=yuv420p,geq=20+N:128:128"


def ffmpeg(words):
    done = subprocess.run(f"ffmpeg -nostdin -v error {words}", shell=True, stdout=subprocess.PIPE)
    need(done.returncode == 0, "FFmpeg failed")
    return done.stdout


def brightness(file):
    """Of each frame."""
    each = "-fps_mode passthrough -enc_time_base -1 -vf format=rgb24,scale=1:1"
    return ffmpeg(f"-i {file} {each} -f rawvideo -")[1::3]


@case("V81")
def test_watch_keeps_the_frame_before_a_late_cut():
    """A cut may be off by a frame. Here two are a frame late."""
    keys = "0,1,2,3" if CONTROL else "0,1.033,2,3.033"
    ffmpeg(f"-f lavfi -i testsrc2=s=160x90:r=30:d=5 -force_key_frames {keys},4 a.mp4")
    need(call("import", "a.mp4", "--out=v").returncode == 0, "it is not imported")
    call("simulate", "v/scenario.toml", "--phones=2", *sets(budget=1000), "--out=run")
    seen = as_json("watch", "run", "--phone=0", "--out=seat.mp4")
    need(all(seen["layers"]), "the phone missed a segment")
    given, shown = len(brightness("a.mp4")), len(brightness("seat.mp4"))
    conclude(shown == given, f"a phone that had every segment watches {shown} of {given} frames")


@case("V82")
def test_the_mend_keeps_frames_that_come_faster_later():
    """A recording of a screen or a call: 10 s at 5 frames a second, and then 20 s at 30."""
    for name, rate, seconds in (("slow", 5, 10), ("fast", 30, 20)):
        picture = f"testsrc2=s=96x54:r={rate}:d={seconds}"
        ffmpeg(f"-f lavfi -i {picture} -c:v libvpx -deadline realtime {name}.webm")
    write("list", [f"file {name}.webm" for name in sorted(("fast", "slow"), reverse=not CONTROL)])
    ffmpeg("-f concat -i list -c copy a.webm")
    refusal = call("import", "a.webm", "--out=v").stderr.splitlines()
    need(refusal and refusal[-1].startswith("ffmpeg "), "no command is offered")
    ffmpeg(refusal[-1].removeprefix("ffmpeg "))
    need(call("import", "a.webm-keyed.mp4", "--out=v").returncode == 0, "it is refused again")
    given, kept = len(brightness("a.webm")), len(brightness("a.webm-keyed.mp4"))
    conclude(kept >= given, f"the mended file has {kept} frames for {given}")


@case("V83")
def test_a_missed_segment_of_full_range_video_is_black():
    levels = "tv" if CONTROL else "pc"
    encoder = f"-c:v libvpx-vp9 -deadline realtime -g 10 -color_range {levels}"
    ffmpeg(f"-f lavfi -i testsrc2=s=160x90:r=10:d=3 -vf scale=out_range={levels} {encoder} a.webm")
    need(call("import", "a.webm", "--out=v").returncode == 0, "it is not imported")
    outage = sets(budget=1000, spread_ms=0, event='[{at_s=1,for_s=1,group="*",loss=1}]')
    call("simulate", "v/scenario.toml", "--phones=2", *outage, "--out=run")
    seen = as_json("watch", "run", "--phone=0", "--out=seat.mp4")
    need(seen["layers"] == [1, 0, 1], "the outage did not take just one segment")
    level = brightness("seat.mp4")[15]
    conclude(level <= 2, f"the missed segment has a brightness of {level} in 255")


@case("V367")
def test_a_lower_rendition_keeps_its_own_shape():
    """A white square beside a wide picture. The control has the wide shape, rounded."""
    low = "66x32" if CONTROL else "32x32"
    ffmpeg(f"-f lavfi -i color=white:s={low}:r=10:d=1 low.mp4")
    ffmpeg("-f lavfi -i testsrc2=s=256x128:r=10:d=1 -crf 1 high.mp4")
    need(call("import", "low.mp4", "high.mp4", "--out=v").returncode == 0, "no import")
    poor = [*sets(budget=20), "--set=group.*.target_layer=1"]
    call("simulate", "v/scenario.toml", "--phones=2", *poor, "--out=run")
    seen = as_json("watch", "run", "--phone=0", "--out=seat.mp4")
    need(seen["layers"] == [1], "the phone did not play the lower rendition")
    levels = ffmpeg("-i seat.mp4 -frames:v 1 -pix_fmt gray -f rawvideo -")
    share = sum(level > 128 for level in levels) / len(levels)
    conclude(share == (1 if CONTROL else 0.5), f"{low} covers {share:.0%} of a screen of 256x128")


@case("V403")
def test_the_screen_fits_a_cheaper_rendition_that_is_larger():
    ffmpeg(f"-f lavfi -i testsrc2=s=128x64:r=10:d=1 -crf {1 if CONTROL else 50} large.mp4")
    ffmpeg(f"-f lavfi -i testsrc2=s=64x32:r=10:d=1 -crf {50 if CONTROL else 1} small.mp4")
    need(call("import", "large.mp4", "small.mp4", "--out=v").returncode == 0, "no import")
    call("simulate", "v/scenario.toml", "--phones=2", "--out=run")
    as_json("watch", "run", "--phone=0", "--out=seat.mp4")
    pixels = len(ffmpeg("-i seat.mp4 -frames:v 1 -pix_fmt gray -f rawvideo -"))
    conclude(pixels == 128 * 64, f"a screen of {pixels} pixels shows a video of 128x64")


@case("V455")
def test_a_frame_that_is_lost_before_a_key_frame_is_noticed():
    ffmpeg(f"-f lavfi -i {CLOCK} {KEYS} a.ts")
    whole = (TMP / "a.ts").read_bytes()
    starts = [at for at in range(0, len(whole), 188) if whole[at + 1 : at + 3] == b"\x41\x00"]
    (TMP / "a.ts").write_bytes(whole if CONTROL else whole[: starts[49]] + whole[starts[50] :])
    status, frames = call("import", "a.ts", "--out=v").returncode, len(brightness("a.ts"))
    conclude(status == (0 if frames == 125 else 2), f"status {status} for {frames} of 125 frames")


@case("V478")
def test_pieces_that_are_joined_in_the_longest_pause_are_whole():
    """In the control, the pause lies inside a piece."""
    first = 30 if CONTROL else 36
    pause = rf"-vf 'select=not(between(n\,{first}\,{first + 3}))' -fps_mode vfr"
    keys = "-force_key_frames 'expr:gte(t,n_forced)' -sc_threshold 0 -bf 0 -preset veryfast"
    ffmpeg(f"-f lavfi -i testsrc2=s=320x180:r=25:d=4 {pause} {keys} a.mp4")
    ffmpeg("-i a.mp4 -c copy -f segment -segment_time 0.5 -break_non_keyframes 1 piece%d.ts")
    pieces = sorted(TMP.glob("piece*.ts"))
    (TMP / "a.ts").write_bytes(b"".join(piece.read_bytes() for piece in pieces))
    need(brightness("a.ts") == brightness("a.mp4"), "the pieces lack a picture")
    done = call("import", "a.ts", "--out=v")
    conclude(done.returncode == 0, f"status {done.returncode}: {done.stderr[:100]}")


@case("V407")
def test_a_cut_frame_is_noticed_after_a_copy_into_mp4():
    hevc = "libx265 -x265-params log-level=none:pools=none:open-gop=0:scenecut=0"
    ffmpeg(f"-f lavfi -i testsrc2=s=256x128:r=10:d=3 -c:v {hevc} -bf 0 -g 10 a.ts")
    whole = (TMP / "a.ts").read_bytes()
    starts = [at for at in range(0, len(whole), 188) if whole[at + 1 : at + 3] == b"\x41\x00"]
    (TMP / "a.ts").write_bytes(whole[: starts[25] + 2 * 188])
    ffmpeg("-i a.ts -c copy a.mp4")
    done = call("import", "a.ts" if CONTROL else "a.mp4", "--out=v")
    conclude("cut short" in done.stderr, f"status {done.returncode} for a cut last frame")


@case("Z801")
def test_a_cut_frame_of_ffv1_is_noticed_after_a_copy():
    ffmpeg("-f lavfi -i testsrc2=s=128x64:r=10:d=3 -c:v ffv1 -g 1 a.nut")
    whole = (TMP / "a.nut").read_bytes()
    (TMP / "a.nut").write_bytes(whole if CONTROL else whole[: len(whole) * 17 // 20])
    ffmpeg("-i a.nut -c copy a.mkv")
    done = call("import", "a.mkv", "--out=v")
    if done.returncode == 2 and "cut short" in done.stderr:
        conclude(not CONTROL, "it is called cut")
    need(done.returncode == 0, done.stderr)
    true = ffmpeg("-f lavfi -i testsrc2=s=128x64:r=10:d=3 -f rawvideo -")
    is_true = true.startswith(ffmpeg("-i a.mkv -f rawvideo -"))
    conclude(is_true, f"it is imported, with {'true pictures' if is_true else 'a made-up one'}")


@case("V88")
def test_a_long_frame_does_not_put_renditions_out_of_step():
    """A screen's recording has no frames from 1.1 s to 2.8 s. A plain transcode fills that gap."""
    still = "" if CONTROL else r"-vf 'select=not(between(t\,1.1\,2.79))' -fps_mode vfr"
    ffmpeg(f"-f lavfi -i {CLOCK} {still} {KEYS} a.mp4")
    ffmpeg(f"-i a.mp4 -s 32x24 {KEYS} b.mp4")
    done = call("import", "a.mp4", "b.mp4", "--out=v")
    if done.returncode == 2 and "\nffmpeg " in done.stderr:
        finish(RIGHT, "they are refused, with a command that mends them")
    need(done.returncode == 0, done.stderr)
    shown = []
    for rendition in (1, 2):
        piece = f"v/files/seg2-L{rendition}.mkv"
        levels = ffmpeg(f"-copyts -i {piece} -vf fps=25:start_time=0 -s 2x2 -f rawvideo -")[::6]
        shown.append(2 + next(at for at, level in enumerate(levels) if level > 80) / 25)
    conclude(
        abs(shown[0] - shown[1]) < 0.1,
        f"the renditions' pieces show one and the same frame at {shown} s",
    )


@case("V90")
def test_a_picture_that_is_flipped_upside_down_stays_so():
    """The control turns it by 180 degrees instead."""
    ffmpeg("-f lavfi -i color=black:s=64x48:r=10:d=2,drawbox=h=24:t=fill:c=white -g 10 a.mp4")
    file = bytearray((TMP / "a.mp4").read_bytes())
    matrix = [one << 16 for one in (-1 if CONTROL else 1, 0, 0, 0, -1)]
    struct.pack_into(">5i", file, file.index(b"tkhd") + 44, *matrix)
    (TMP / "a.mp4").write_bytes(file)
    need(call("import", "a.mp4", "--out=v").returncode == 0, "it is not imported")
    call("simulate", "v/scenario.toml", "--phones=2", *sets(budget=1000), "--out=run")
    need(all(as_json("watch", "run", "--phone=0", "--out=seat.mp4")["layers"]), "the phone missed")
    tops = [ffmpeg(f"-i {name} -frames:v 1 -f rawvideo -")[0] for name in ("a.mp4", "seat.mp4")]
    conclude(abs(tops[0] - tops[1]) < 20, f"the top's brightness, given and watched: {tops}")


@case("V91")
def test_av1_that_is_shorter_than_a_segment_is_not_slowed():
    codec = "libx264" if CONTROL else "libaom-av1 -usage realtime -cpu-used 8"
    ffmpeg(f"-f lavfi -i testsrc2=s=64x48:r=10:d=2 -c:v {codec} a.mp4")
    need(call("import", "a.mp4", "--segment-ms=4000", "--out=v").returncode == 0, "no import")
    call("simulate", "v/scenario.toml", "--phones=2", *sets(budget=1000), "--out=run")
    need(all(as_json("watch", "run", "--phone=0", "--out=seat.mp4")["layers"]), "the phone missed")
    seconds = len(ffmpeg("-i seat.mp4 -vf fps=10,scale=1:1,format=gray -f rawvideo -")) / 10
    conclude(abs(seconds - 2) < 0.2, f"a clip of 2 s is watched for {seconds} s")
