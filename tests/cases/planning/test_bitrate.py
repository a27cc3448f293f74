"""Spare slots raise the bitrate, and its figure is right."""

import base64
import math
import random
import zlib
from math import comb

from cases.harness.case import CONTROL, EXAMPLES, UNSURE, conclude, finish, need, write
from cases.harness.claims import layercast, shed_segments, write_trace
from cases.harness.commands import as_json, call, sets, simulate
from cases.marks import case


@case("B149")
def test_a_larger_budget_delivers_no_less_when_shedding():
    """With `shed_peaks` on traces, a larger budget must not deliver a tenth less."""
    WALKS = """
eNrtmktWwzAMRbfCCji5zNlVBiyfDpoSO/7I+qRpsUfQU8uyPk/PUtdl+Vx/1u/FtECxRy4UNAcsXjrlpzMikOE9/pYccyV3
kZyqlbOHTwsZH4tQUvmsO9SOEZ9u1ZNnZoJ6T81q5+SpowcQYVQSjRfMrtMQ8po3JMZelIIM0ak8wobpqT1ueN9Sm4yEfP/o
76J+DF2iFESEJwJIjVG8Yc3RxDgIB8m00rVujjPYbVUvTEGcSEUrhq5OZBcQJi1t+8s+kpnNmjl+mSctGQWk0SVTD3uc7gR/
fx25flvXj5XspS6urORqRJKPonTquCJ6ctNDW/q+PKjg5dYS6Qnjq9DxYBQxJ1vtGrIzTbeu0yxGVfkos++55DO5E4MYnCHH
Ef6C9bY2BEzgg1F7zyOyp/A9HyQh5pCl/bvsnmlZCm57qcC0S1mOfr4jDUbatxKI6J2zaVL4WrM9tOcCt8qOQw9+rrmyOGMI
VabN5CRzLl/avAUsDm4KbvycWurmCvcnb+biC0QQL6M9A1zQ8NATACGBIf7G2MRVOQwT5v87o4l0+qTrT0jb20v9K3upj9SN
fdcCZS9sa37aevpx0VPrTQqmbGlvyqPZ1B2OUe4sJf+AIY1h6fe3GfR/UalKHwrbmA/Ab2SE5z5q7e/m/MdzctLoxItsWjAu
qN0i8NN+k+/vJB7Bh9Tu9WY5I4aPHwuofoXcCbai792eUPnwdOdtRYwnm1K1WZSppsaAZPolq7RarBNMSKpTLpl3Rqd3vjY9
QJAoE700YAxailRHHWVUfmrN+GXRW//6xJ8+TnnEqJ1j5GNxDSPukAM76Bs9Skw04SClpfMo27SH4CWbAz640eV3gZldVL5d
PsTytby8Kv8Xb0tQ/w==
"""
    for walk in zlib.decompress(base64.b64decode(WALKS)).decode().split():
        name, flags = walk.split("=")
        write(name, [flags])
    scenario = write(
        "s.toml",
        """budget = 600
segments = 30
shed_peaks = true
packet_bytes = 100
[video]
layer_kbps = [12, 22]
variation = 0.5
[[group]]
name="g0"
phones=1000
target_layer=1
trace={ file = "t0*.txt", format = "1-is-lost", interval_ms = 10 }
[[group]]
name="g1"
phones=1000
target_layer=1
trace={ file = "t1*.txt", format = "1-is-lost", interval_ms = 10 }
""",
    )
    less, more = (layercast("simulate", scenario, f"budget={n}")["mean_kbps"] for n in (42, 44))
    conclude(more > 0.95 * less, f"42 slots deliver {less:.1f} kbit/s, and 44 {more:.1f}")


@case("N21")
def test_spare_slots_go_to_the_upper_layers():
    """Where sizes vary, slots beyond the promises' need must go to the layers above the targets."""
    scenario = write(
        "s.toml",
        f"""
budget = {190 if CONTROL else 180}
segments = 100
[video]
layer_kbps = [300, 1000, 2000]
variation = 0.3
[[group]]
name = "a"
phones = 1000
target_layer = 1
loss = [0.05, 0.12]
burst_ms = 40
""",
    )
    # One fixed split for all segments, which the planner itself certifies.
    BY_HAND = "coding.packets=[76,104,0]"
    need(layercast("plan", scenario, BY_HAND)["feasible"], "the split by hand keeps no promise")
    by_hand = layercast("simulate", scenario, BY_HAND)["mean_kbps"]
    planned = layercast("simulate", scenario)["mean_kbps"]
    conclude(planned >= 0.98 * by_hand, f"planned {planned:.0f} kbit/s, and by hand {by_hand:.0f}")


@case("N24")
def test_a_larger_budget_delivers_no_less_on_a_trace():
    """On a trace, with constant sizes, a much larger budget must not deliver half the bitrate."""
    coins = random.Random(1)
    for spot in range(3):
        lost = [False]
        while len(lost) < 15000:
            lost.append(coins.random() < (2 / 3 if lost[-1] else 0.02 + 0.01 * spot))
        write_trace(f"spot{spot}.txt", lost)
    TRACE = 'trace = { file = "spot*.txt", format = "1-is-lost", interval_ms = 10 }'
    MODEL = "loss = [0.06, 0.11]\nburst_ms = 30"
    scenario = write(
        "s.toml",
        f"""
budget = 400
segments = 300
[video]
layer_kbps = [300, 600, 1000]
[[group]]
name = "a"
phones = 100
target_layer = 1
{MODEL if CONTROL else TRACE}
""",
    )
    kbps = {n: layercast("plan", scenario, f"budget={n}")["mean_kbps"] for n in range(120, 220, 8)}
    pairs = [(small, large) for small in kbps for large in kbps if large >= 1.1 * small]
    small, large = min(pairs, key=lambda pair: kbps[pair[1]] / kbps[pair[0]])
    less, more = (
        layercast("simulate", scenario, f"budget={n}")["mean_kbps"] for n in (small, large)
    )
    conclude(more > 0.9 * less, f"{small} slots deliver {less:.0f} kbit/s, and {large} {more:.0f}")


@case("U6")
def test_a_larger_budget_sheds_no_more():
    """A larger budget must not shed more segments."""
    # Each layer's mean bytes, and how strongly it follows the scene. The base peaks highest.
    LAYERS = ((37500, 1.2), (87500, 1), (125000, 1), (250000, 0.5))
    draw = random.Random(9)
    rows = ["layer1,layer2,layer3,layer4"]
    for _ in range(1000):
        scene = draw.gauss(0, 0.3)
        sizes = (mean * math.exp(power * scene + draw.gauss(0, 0.1)) for mean, power in LAYERS)
        rows.append(",".join(str(round(size)) for size in sizes))
    table = write("sizes.csv", "\n".join([*rows, ""]))

    # Both are a little below the peak budget.
    budgets = (2605, 2886)
    shed = shed_segments(EXAMPLES / "full-match.toml", budgets, "--set", f"video.sizes={table}")
    finish(int(shed != sorted(shed, reverse=True)), f"segments shed at {budgets} slots: {shed}")


@case("W4")
def test_the_chosen_spread_is_near_the_best_bitrate():
    """The spread that the planner chooses must be within 0.25% of the best bitrate. 2% is
    allowed here.
    """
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


@case("W5")
def test_plan_and_verdict_give_the_bitrate_of_the_same_phones():
    """A group's mean bitrate in plan and in the verdict must be that of the same phones."""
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


@case("W6")
def test_an_exact_mean_bitrate_is_near_the_truth():
    """A mean bitrate that plan marks as exact must be within 2% of the truth, also with many
    groups.
    """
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
                f'[[group]]\nname = "block-{number}"\nphones = {40000 // groups}\ntarget_layer ='
                f" 1\nloss = [0, {WORST}]\n"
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
