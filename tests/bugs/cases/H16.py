"""1 MB of settings must reach a host whose link carries 16 times the stream."""

import random

from bugs.harness.case import BUG, RIGHT, UNSURE, enter_namespaces, finish, write
from bugs.harness.cluster import behind_link
from bugs.harness.runs import STAND

TRACE = 'trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 1 }'

enter_namespaces()
draw = random.Random(1).random
write("walk.txt", (int(draw() < 0.05) for _ in range(4_000_000)))
cluster = behind_link(1, "10mbit")
run = cluster.run(
    "run",
    "--receivers-per-host",
    1,
    "--wait",
    30,
    scenario="segments = 4\n" + STAND.replace("loss = [0.02, 0.10]", TRACE),
)
aired = run.goes_on_air(100)
run.wait()
stuck = "host-1 is not ready" in run.said
finish(
    RIGHT if aired else BUG if stuck else UNSURE, "on air" if aired else run.said.splitlines()[-1]
)
