"""A mean bitrate that plan marks as exact must be within 2% of the truth, also with many groups."""

from math import comb

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.commands import as_json, sets, simulate

LADDER = [300, 1000, 2000, 4000]
WORST = 0.5


def decodes(sources, packets, loss):
    """Independent loss and a dense code, less the 1 in 256 of dependent packets."""
    return sum(
        comb(packets, heard) * (1 - loss) ** heard * loss ** (packets - heard)
        for heard in range(sources, packets + 1)
    )


def error(groups, *changes):
    venue = write(
        "venue.toml",
        f"budget = 680\nsegments = 3\n[video]\nlayer_kbps = {LADDER}\n"
        '[coding]\nscheme = "systematic"\n'
        + "".join(
            f'[[group]]\nname = "block-{number}"\nphones = {40000 // groups}\ntarget_layer = 1\n'
            f"loss = [0, {WORST}]\n"
            for number in range(groups)
        ),
    )
    plan = as_json("plan", venue, *changes)
    truth, seats = 0, 200
    for seat in range(seats):
        chance = 1
        for layer, rate, below in zip(plan["layers"], LADDER, [0] + LADDER):
            chance *= decodes(
                layer["source_packets"], layer["packets"], WORST * (seat + 0.5) / seats
            )
            truth += chance * (rate - below) / seats
    mark = plan["groups"][0]["mean_kbps_is"]
    figure = (
        f"{groups} groups: plan says {plan['mean_kbps']:.0f} kbit/s ({mark}), the binomial sum"
        f" {truth:.0f}, simulate {simulate(venue, *changes)['mean_kbps']:.0f}"
    )
    print(figure)
    return (
        abs(plan["mean_kbps"] / truth - 1),
        figure,
        [layer["packets"] for layer in plan["layers"]],
    )


off, figure, packets = error(40)
print("control, the same crowd and packets in one group:")
if error(1, *sets(f"coding.packets={packets}"))[0] > 0.02:
    finish(UNSURE, "the control is off too")
print("the same crowd in one group, planned afresh:")
error(1)
finish(int(off > 0.02), f"{figure}: off by {off:.1%}")
