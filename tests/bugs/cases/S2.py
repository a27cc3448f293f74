"""One tower holds a bad copy of the video: from segment 2 on, it has zeros in place of the bytes.

A layer that a phone reports must be the source's. A refusal is right too.
"""

import random
import re
import shutil
import subprocess

from bugs.harness.case import PROGRAM, TMP, conclude, enter_namespaces, need
from bugs.harness.cluster import TWO_GROUPS, small_cluster

SEGMENTS, SIZES = 24, (2400, 4800, 9600)


def trial(cluster):
    video, copy = TMP / "video", TMP / "copy"
    video.mkdir()
    draw = random.Random(1)
    for segment in range(SEGMENTS):
        for layer, size in enumerate(SIZES, start=1):
            (video / f"{segment}-{layer}.bin").write_bytes(draw.randbytes(size))
    shutil.copytree(video, copy)
    for segment in range(2, SEGMENTS):
        for layer, size in enumerate(SIZES, start=1):
            (copy / f"{segment}-{layer}.bin").write_bytes(bytes(size))
    scenario = TMP / "video.toml"
    files = 'files = "video/{segment}-{layer}.bin"'
    scenario.write_text(re.sub("layer_packets.*", files, TWO_GROUPS.read_text()))

    mounted = ["unshare", "--mount", "sh", "-c", f'mount --bind {copy} {video} && exec "$@"', "sh"]
    cluster.start("tower-2", prefix=mounted)
    cluster.start()
    cluster.serving()
    run = cluster.run("run", f"--segments={SEGMENTS}", scenario=scenario).finish(90)
    if run.status in (2, 4):
        return True, f"refused: {run.verdict}"
    need(run.status is not None, "the run did not end")

    wrong = []
    for segment in range(SEGMENTS):
        dump = TMP / f"dump-{segment}"
        words = [PROGRAM, "explain", TMP / "run", "--phone=0", f"--segment={segment}"]
        # With the bad copy in place, `explain` gives what was sent under that copy's plans.
        subprocess.run([*mounted, *words, "--dump", dump], capture_output=True)
        got = dump / "layer1.bin"
        if got.exists() and got.read_bytes() != (video / f"{segment}-1.bin").read_bytes():
            wrong.append(segment)
    print(*(line for line in run.said.splitlines() if line.startswith("tower")), sep="\n")
    figure = (
        f"the verdict is {run.verdict} with the notes {run.json['notes']}, and phones verified "
        f"zeros in {len(wrong)} of {SEGMENTS} segments"
    )
    return not (wrong and run.status == 0), figure


enter_namespaces()
conclude(*trial(small_cluster(1, TWO_GROUPS)))
