"""A file of the video is wrong for a moment, after its plan was committed. It is right again well
before its segment is due, so that segment must go on air: a tower "tries it again every second".

With --control, the file is put right before a tower looks at it again.
"""

import os
import time

from bugs.harness.case import CONTROL, TMP, conclude, need, wait_for
from bugs.harness.cluster import FOUR_PHONES, TOWERS, small_cluster

ADDRESS = f"127.105.24.{os.getpid() % 250 + 1}"
SEGMENT = 6


def trial(cluster):
    for segment in range(9):
        for layer in range(2):
            (TMP / f"v{segment}-{layer}").write_bytes(b"v" * 1500)
    files = f"files = '{TMP}/v{{segment}}-{{layer}}'"
    scenario = FOUR_PHONES.read_text().replace("layer_packets = [8, 12]", files)
    run = cluster.start().serving().run("match", "--segments=9", scenario=scenario).on_air()
    file = TMP / f"v{SEGMENT}-0"
    file.write_bytes(bytes(1500))
    if not CONTROL:
        noticed = wait_for(lambda: all("stays off air" in cluster.log(n) for n in TOWERS), 6)
        need(noticed, "no tower noticed")
    file.write_bytes(b"v" * 1500)
    early_s = SEGMENT - (time.monotonic() - run.zero)
    need(early_s > 2, "it was put right too late")
    verdict = run.result()
    lost = verdict["causes"].get("off_air", 0)
    said = [line for line in run.said.splitlines() if line.startswith("Off air")]
    return lost == 0, f"right {early_s:.1f} s early: {verdict['verdict']}, {lost} off air {said}"


conclude(*trial(small_cluster(1, FOUR_PHONES, place=lambda name: ADDRESS)))
