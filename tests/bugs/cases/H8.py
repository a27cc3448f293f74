"""A restarted host's phones must be absent or right, and a slow return must show in the verdict."""

from bugs.harness.case import BUG, RIGHT, UNSURE, finish
from bugs.harness.commands import fault, spoilt
from bugs.harness.runs import STAND, Run

AT_SEGMENT = 20
scenario = "segments = 50\nsegment_ms = 200\ndeadline_ms = 200\n" + STAND
run = Run(
    "run",
    scenario + fault(AT_SEGMENT * 0.2 + 0.01, "restart", "host-1"),
    "--phones",
    1200,
    "--receivers-per-host",
    600,
    "--force",
)
verdict = run.result()
struck, spared = (run.counts(lambda phone: phone % 2 == host) for host in (0, 1))
after = range(AT_SEGMENT, AT_SEGMENT + 20)
lost = [
    segment
    for segment in after
    if struck[segment, "down"] or spoilt(struck, [segment]) > 5 + 3 * spoilt(spared, [segment])
]
took = max(lost, default=AT_SEGMENT) + 1 - AT_SEGMENT
figure = (
    f"{spoilt(struck, after)} present outcomes spoilt on the restarted host, and "
    f"{spoilt(spared, after)} on the other; it was whole again after {took} segments, and "
    f"slowest_resume is {verdict['slowest_resume']}"
)
blamed = spoilt(struck, after) > 3 * spoilt(spared, after) + 20
if blamed or took > 3 >= verdict["slowest_resume"] + 1:
    finish(BUG, figure)
finish(RIGHT if spoilt(spared, after) < 100 else UNSURE, figure)
