"""A local run that is accepted, with no fault and four phones, must stay on air."""

import json

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.commands import call, new_directory, sets

venue = write(
    "venue.toml",
    """
budget = 50000
segments = 12
[video]
layer_kbps = [80000]
[[group]]
name = "stands"
phones = 4
target_layer = 1
loss = [0.01, 0.05]
""",
)


def rehearse(*changes):
    """The outcomes that were off air, or None if the run was refused."""
    done = call("run", venue, "--out", new_directory(), "--wait", 20, "--json", *changes)
    for line in done.stderr.splitlines():
        if line.startswith(("Off air", "layercast:")):
            print("  " + line)
    if done.returncode == 4 and "cannot carry" in done.stdout + done.stderr:
        return None
    verdict = json.loads(done.stdout)
    print(f"  {verdict['verdict']}: {verdict['causes']}")
    return verdict["causes"].get("off_air", 0)


print("control, with the planner's code:")
if rehearse() != 0:
    finish(UNSURE, "this machine does not carry the control")
print("with scheme = systematic:")
off_air = rehearse(*sets("coding.scheme=systematic"))
finish(
    int(bool(off_air)),
    "refused" if off_air is None else f"accepted, and {off_air} of 48 outcomes were off air",
)
