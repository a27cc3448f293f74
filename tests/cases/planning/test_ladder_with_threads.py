"""x265 keeps to `ladder`'s options with the threads that it takes on a large machine."""

import re
import subprocess

from cases.harness.case import CONTROL, TMP, conclude, need, write
from cases.harness.commands import as_json, call, sets
from cases.marks import case

PICTURE = "testsrc2=s=192x108:r=50:d=6,drawbox=t=fill:c=black:enable='lt(mod(t,2),1)'"
SCENARIO = """
budget = 10
segment_ms = 200
video.layer_kbps = [100]
group = [{ name = "a", phones = 1000, target_layer = 1, loss = 0.1 }]
"""


@case("V89")
def test_x265_with_frame_threads_fits_the_ladder():
    """Whatever `ladder` advises for x265 comes last, and so wins."""
    scenario = write("s.toml", SCENARIO)
    limit = as_json("ladder", scenario)["layer_bytes"][0]
    text = call("ladder", scenario).stdout
    options = re.search(r"-maxrate \S+ -bufsize \S+", text)[0]
    advised = re.search(r"-x265-params ([\w=:-]+)", text)[1]
    threads = "pools=none:frame-threads=1" if CONTROL else "pools=16:frame-threads=4"
    params = f"log-level=error:open-gop=0:{threads}:{advised}"
    encoder = f"-c:v libx265 -preset veryfast -crf 12 {options} -x265-params {params}"
    keys = "-forced-idr 1 -force_key_frames expr:gte(t+.0001,n_forced*0.2)"
    source = ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", PICTURE]
    subprocess.run([*source, *encoder.split(), *keys.split(), "v.mp4"], check=True)
    need(call("import", "v.mp4", "--segment-ms=200", "--out=v").returncode == 0, "no import")
    sizes = [int(row.split(",")[1]) for row in (TMP / "v/sizes.csv").read_text().split()[1:]]
    status = call("plan", scenario, *sets("video.sizes=v/sizes.csv")).returncode
    conclude(status == 0, f"{options} for {limit} bytes gives {max(sizes)}: status {status}")
