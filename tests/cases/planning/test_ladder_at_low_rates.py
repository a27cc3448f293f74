"""A video that is encoded with `ladder`'s options fits the ladder's budget once imported."""

import re
import subprocess

from cases.harness.case import CONTROL, TMP, conclude, need, write
from cases.harness.commands import as_json, call, sets
from cases.marks import case

# Every other second is black, so that the encoder's buffer fills.
PICTURE = "testsrc2=s=480x270:r=25:d=6,drawbox=t=fill:c=black:enable='lt(mod(t,2),1)'"


@case("V46")
def test_x265_with_the_ladders_options_fits_after_import():
    """`import` adds a container to each segment, and repeats x265's 2 kB of settings in it."""
    scenario = write(
        "s.toml",
        """
budget = 15
video.layer_kbps = [100]
group = [{ name = "a", phones = 1000, target_layer = 1, loss = 0.1 }]
""",
    )
    limit = as_json("ladder", scenario)["layer_bytes"][0]
    options = re.search(r"-maxrate \S+ -bufsize \S+", call("ladder", scenario).stdout)[0]
    params = f"log-level=error:open-gop=0:scenecut=0:pools=none:info={int(not CONTROL)}"
    encoder = f"-c:v libx265 -preset veryfast -crf 12 {options} -g 25 -x265-params {params}"
    source = ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", PICTURE]
    subprocess.run([*source, *encoder.split(), "v.mp4"], check=True)
    need(call("import", "v.mp4", "--out", "v").returncode == 0, "it is not imported")
    sizes = [int(row.split(",")[1]) for row in (TMP / "v/sizes.csv").read_text().split()[1:]]
    status = call("plan", scenario, *sets("video.sizes=v/sizes.csv")).returncode
    conclude(status == 0, f"{options} for {limit} bytes gives {sizes}: status {status}")
