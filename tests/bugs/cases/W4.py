"""The spread that the planner chooses must be within 0.25% of the best bitrate. 2% is allowed here.
"""

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.commands import as_json, sets, simulate

venue = write(
    "venue.toml",
    """
budget = 1000
segments = 100
shed_peaks = true
[video]
layer_kbps = [300, 1000, 1300]
variation = 0.4
[[group]]
name = "upper-tier"
phones = 3000
target_layer = 2
loss = [0.2, 0.3]
burst_ms = 100
""",
)


def shortfall(*changes):
    spread = as_json("plan", venue, *changes)["spread_ms"]
    chosen = simulate(venue, *changes)["mean_kbps"]
    longest = simulate(venue, *changes, *sets("spread_ms=750"))["mean_kbps"]
    figure = (
        f"the chosen spread of {spread} ms delivers {chosen:.0f} kbit/s, and 750 ms delivers"
        f" {longest:.0f}"
    )
    print("  " + figure)
    return 1 - chosen / longest, figure


print("control, with constant sizes:")
if shortfall(*sets("video.variation=0"))[0] > 0.02:
    finish(UNSURE, "the control falls short too")
print(f"with 600 slots: {simulate(venue, *sets('budget=600'))['mean_kbps']:.0f} kbit/s")
print("with 1,000 slots:")
lost, figure = shortfall()
finish(int(lost > 0.02), f"{figure}: {lost:.1%} less")
