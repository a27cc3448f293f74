"""What `watch` writes."""

from cases.harness.case import CONTROL, conclude, need
from cases.harness.commands import call, sets
from cases.marks import case
from cases.results.test_video import KEYS, ffmpeg


@case("V195")
def test_bare_h264_keeps_its_pace_or_is_refused():
    ffmpeg(f"-f lavfi -i testsrc2=s=160x90:r=25:d=4 {KEYS} a.mp4")
    need(call("import", "a.mp4", "--out=v").returncode == 0, "it is not imported")
    call("simulate", "v/scenario.toml", "--phones=2", *sets(budget=300), "--out=run")
    file = "seat.mp4" if CONTROL else "seat.h264"
    done = call("watch", "run", "--phone=0", f"--out={file}")
    if done.returncode == 2 and not CONTROL:
        conclude(file in done.stderr, done.stderr)
    ticks = len(ffmpeg(f"-i {file} -vf fps=25,format=gray,scale=1:1 -f rawvideo -"))
    conclude(abs(ticks - 100) <= 2, f"4 s of video play for {ticks / 25} s")
