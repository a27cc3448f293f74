"""A group must keep its promise at every fade length up to the headroom that plan gives."""

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.commands import as_json, sets, simulate

venue = write(
    "venue.toml",
    """
budget = 600
segments = 100
[video]
layer_kbps = [300, 1000, 2000, 4000]
[[group]]
name = "pitch-side"
phones = 2000
target_layer = 4
loss = [0.002, 0.01]
burst_ms = 20
""",
)


def breaks_within_headroom(*changes):
    limit = as_json("plan", venue, *changes)["groups"][0]["headroom"]["burst_ms"]
    tried = 250 if limit is None else min(250, 0.9 * limit)
    frozen = write(
        "frozen.toml",
        (
            venue.read_text()
            if not changes
            else venue.read_text().replace("[0.002, 0.01]", "[0.01, 0.03]")
        ),
    )
    group = simulate(frozen, "--freeze", *sets(f"group.*.burst_ms={tried}"))["groups"][0]
    said = "no limit" if limit is None else f"{limit:.0f} ms"
    figure = f"headroom of burst_ms: {said}; at {tried:.0f} ms the group keeps {group['share']:.2%}"
    print(figure)
    return group["confidence_interval"][1] < 0.99, figure


print("control, with a loss of 1% to 3%:")
if breaks_within_headroom(*sets("group.*.loss=[0.01,0.03]"))[0]:
    finish(UNSURE, "the control broke")
print("with a loss of 0.2% to 1%:")
broke, figure = breaks_within_headroom()
finish(int(broke), figure)
