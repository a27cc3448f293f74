"""A restarted host's phones must be absent or right, and a slow return must show in the verdict.
Its receivers take 2 s to start, on any machine: their program is a script that waits first.
"""

import shutil

from bugs.harness.case import PROGRAM, TMP, conclude, write
from bugs.harness.commands import fault, spoilt
from bugs.harness.runs import STAND, Run

AT_SEGMENT, SEGMENTS, SLOW_SEGMENTS = 20, 50, 10
RECEIVER = PROGRAM.with_name("layercast-receiver")

write(
    "bin/layercast-receiver",
    f"#!/bin/sh\ntest -e '{TMP}/slow' && sleep {SLOW_SEGMENTS * 0.2}\nexec '{RECEIVER}' \"$@\"\n",
).chmod(0o755)
(TMP / "bin/etcd").symlink_to(PROGRAM.with_name("etcd"))
run = Run(
    "run",
    f"segments = {SEGMENTS}\nsegment_ms = 200\ndeadline_ms = 1000\nspread_ms = 0\n"
    + STAND
    + fault(AT_SEGMENT * 0.2 + 0.01, "restart", "host-1"),
    "--receivers-per-host=4",
    "--force",
    program=shutil.copy(PROGRAM, TMP / "bin"),
).on_air()
write("slow", "")
verdict = run.result()
struck = run.counts(lambda phone: phone % 2 == 0)
down = [segment for segment in range(SEGMENTS) if struck[segment, "down"]]
took = max(down, default=AT_SEGMENT) + 1 - AT_SEGMENT
said = verdict["slowest_resume"]
conclude(
    not spoilt(struck) and said >= max(SLOW_SEGMENTS, took - 1) and verdict["verdict"] != "kept",
    f"{spoilt(struck)} present outcomes spoilt on the restarted host; it was whole again after "
    f"{took} segments, and slowest_resume is {said}: {verdict['verdict']}",
)
