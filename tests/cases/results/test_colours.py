"""What `watch` writes."""

from cases.harness.case import CONTROL, conclude, need
from cases.harness.commands import as_json, call, sets
from cases.marks import case
from cases.results.test_video import KEYS, ffmpeg


@case("V196")
def test_an_untagged_rendition_keeps_its_colours_beside_a_tagged_one():
    green = "-f lavfi -i color=0x20C040:s=320x180:r=25:d=5,format=rgb24,noise=alls=12:allf=t"
    scale = "-pix_fmt yuv420p -vf scale=out_color_matrix"
    ffmpeg(f"{green} {scale}=bt709 -colorspace bt709 -b:v 400k {KEYS} hd.mp4")
    tag = "-colorspace smpte170m" if CONTROL else ""
    ffmpeg(f"{green} {scale}=bt601:s=160x90 {tag} -b:v 40k {KEYS} sd.mp4")
    need(call("import", "sd.mp4", "hd.mp4", "--out=v").returncode == 0, "it is not imported")
    event = 'event=[{at_s=2,for_s=1,group="*",loss=0.7}]'
    options = sets(event, "coding.packets=[100,100]", budget=200, spread_ms=0)
    call("simulate", "v/scenario.toml", "--phones=2", *options, "--out=run")
    layers = as_json("watch", "run", "--phone=0", "--out=seat.mp4")["layers"]
    need(layers[0] == 2 and layers[2] == 1, f"the phone had {layers}")
    given, shown = (
        ffmpeg(f"-i {file} -vf format=rgb24,scale=1:1 -f rawvideo -")[180:183]
        for file in ("sd.mp4", "seat.mp4")
    )
    apart = max(abs(one - other) for one, other in zip(given, shown))
    conclude(apart <= 5, f"the rendition's #{given.hex()} is shown as #{shown.hex()}")
