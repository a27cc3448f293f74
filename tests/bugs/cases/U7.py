"""Video as large as plan says that every group can take must keep the promises."""

import re

from bugs.harness.case import KESTREL, RIGHT, finish
from bugs.harness.commands import call, sets, simulate

options = [KESTREL, *sets("budget=1100"), "--phones", 4000]
said = re.search(
    r"every group keeps 99% with all layers at up to ([0-9.]+) times their size\.",
    call("plan", *options).stdout,
)
if not said:
    finish(RIGHT, "plan makes no such claim")
factor = float(said.group(1))
rates = [kbps * factor for kbps in (300, 1000, 2000, 4000)]
verdict = simulate(*options, "--best-effort", *sets(f"video.layer_kbps={rates}"))
lowest = min(verdict["groups"], key=lambda group: group["share"])
finish(
    int(lowest["confidence_interval"][1] < 0.988),
    (
        f"at {factor} times the video: {verdict['verdict']}, {lowest['name']} has"
        f" {lowest['share']:.2%}"
    ),
)
