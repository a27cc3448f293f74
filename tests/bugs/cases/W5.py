"""A group's mean bitrate in plan and in the verdict must be that of the same phones."""

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.commands import as_json, call, sets, simulate

venue = write(
    "venue.toml",
    """
budget = 900
segments = 3
[video]
layer_kbps = [300, 1000, 2000, 4000]
[[group]]
name = "cell"
phones = 40000
target_layer = 4
loss = [0.01, 0.60]
coverage = 0.5
""",
)


def gap(*changes):
    planned = as_json("plan", venue, *changes)["groups"][0]["mean_kbps"]
    verdict = simulate(venue, *changes)
    assert verdict["verdict"] == "kept"
    measured = verdict["groups"][0]["mean_kbps"]
    print(
        "  "
        + next(
            line
            for line in call("plan", venue, *changes).stdout.splitlines()
            if line.startswith("cell")
        )
    )
    return (
        abs(planned / measured - 1),
        f"groups[0].mean_kbps is {planned:.0f} in plan, and {measured:.0f} in simulate",
    )


print("control, with no coverage:")
if gap(*sets("group.cell.coverage=1", "group.cell.target_layer=1"))[0] > 0.05:
    finish(UNSURE, "the control differs too")
print("with coverage = 0.5:")
off, figure = gap()
finish(int(off > 0.05), figure)
