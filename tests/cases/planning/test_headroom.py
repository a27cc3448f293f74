"""A group keeps its promise up to its headroom, and no further."""

import random
import re

from cases.harness.case import CONTROL, KESTREL, RIGHT, UNSURE, conclude, finish, need, write
from cases.harness.claims import (
    judge,
    layercast,
    share_at_headroom,
    video_headroom_holds,
    write_trace,
)
from cases.harness.commands import as_json, call, sets, simulate
from cases.marks import case


@case("B203")
def test_headroom_is_the_same_whichever_state_is_called_bad():
    """A chain must have the same headroom, whichever of its two states is called the bad one."""

    def headroom(chain):
        scenario = write(
            "s.toml",
            f"""
budget = 86
packet_bytes = 16
[video]
layer_packets = [60]
[[group]]
name = "a"
phones = 600
target_layer = 1
gilbert_elliott = {{ {chain} }}
""",
        )
        return layercast("plan", scenario)["groups"][0]["headroom"]["loss"]

    USUAL = "p = 0.02, r = 0.3, loss_good = 0.01, loss_bad = 0.9"
    SWAPPED = "p = 0.3, r = 0.02, loss_good = 0.9, loss_bad = 0.01"
    usual, swapped = headroom(USUAL), headroom(USUAL if CONTROL else SWAPPED)
    need(usual is not None, "the usual chain has no headroom")
    conclude(
        swapped is not None and abs(swapped - usual) < 0.02,
        f"the headroom is a loss of {usual:.3f}, and {swapped} with the states' names swapped",
    )


@case("N25")
def test_headroom_ends_where_the_share_falls():
    """A headroom of loss is where the share falls to the promise, and not where the model ends."""
    scenario = write(
        "s.toml",
        f"""
budget = {40 if CONTROL else 100}
packet_bytes = 16
[video]
layer_packets = [20]
[[group]]
name = "a"
phones = 1000
target_layer = 1
gilbert_elliott = {{ p = 0.02, r = 0.7, loss_good = 0, loss_bad = 0.5 }}
""".replace(
            "loss_bad = 0.5", "loss_bad = 1" if CONTROL else "loss_bad = 0.5"
        ),
    )
    loss = layercast("plan", scenario)["groups"][0]["headroom"]["loss"]
    if loss is None:
        conclude(True, "no headroom is given")
    chance = min(0.7 * loss / ((1 if CONTROL else 0.5) - loss), 1)
    change = f"group.a.gilbert_elliott.p={chance}"
    share = layercast("simulate", scenario, "--freeze", change)["groups"][0]["share"]
    conclude(share < 0.998, f"at its headroom of {loss:.1%} loss, the group has {share:.2%}")


@case("N34")
def test_headroom_is_null_where_the_share_never_falls():
    """A headroom of loss must be null where the share never falls: a mode's trace replaces the
    loss.
    """
    coins = random.Random(1)
    write_trace("fast.txt", [coins.random() < 0.15 for _ in range(50000)])
    TRACE = 'mode_trace = { fast = { file = "fast.txt", format = "1-is-lost", interval_ms = 10 } }'
    scenario = write(
        "s.toml",
        f"""
budget = 45
[video]
layer_kbps = [5]
[[mode]]
name = "robust"
packet_bytes = 12
[[mode]]
name = "fast"
packet_bytes = 24
[[group]]
name = "a"
phones = 1000
target_layer = 1
loss = 0.05
{"mode_loss = { fast = 0.1 }" if CONTROL else TRACE}
""",
    )
    loss = layercast("plan", scenario)["groups"][0]["headroom"]["loss"]
    if loss is None:
        conclude(True, "no headroom of loss is given")
    share = layercast("simulate", scenario, "--freeze", f"group.a.loss={loss}")["groups"][0][
        "share"
    ]
    conclude(
        share < 0.995, f"the headroom is a loss of {loss:.3f}, and the share there {share:.2%}"
    )


@case("N5")
def test_video_headroom_allows_for_every_spot():
    """video_headroom must allow for every spot."""
    coins = random.Random(1)
    for spot in range(50):
        loss = 0.05 + 0.001 * spot if spot < 49 else 0.35
        write_trace(f"spots/s{spot}.txt", (coins.random() < loss for _ in range(40000)))
    scenario = write(
        "s.toml",
        """
budget = 220
packet_bytes = 16
[video]
layer_packets = [100]
[[group]]
name = "a"
phones = 5000
target_layer = 1
trace = { file = "spots/s*.txt", format = "1-is-lost", interval_ms = 10 }
""",
    )
    judge(lambda: video_headroom_holds(scenario))


@case("U2")
def test_a_group_keeps_its_share_at_its_headroom_of_loss():
    """A group at the headroom of loss that plan prints must keep about 99%."""
    lowest = 1
    for budget in (2500, 4000):
        print(f"budget {budget}")
        lowest = min(
            lowest,
            share_at_headroom(
                KESTREL, *sets(f"budget={budget}"), "--phones", 4000, "--segments", 60
            ),
        )
    finish(
        int(lowest < 0.987),
        f"lowest share at the headroom: at most {lowest:.2%}, where 99% was said",
    )


@case("U7")
def test_video_as_large_as_its_headroom_keeps_the_promises():
    """Video as large as plan says that every group can take must keep the promises."""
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


@case("W1")
def test_every_fade_length_up_to_the_headroom_is_kept():
    """A group must keep its promise at every fade length up to the headroom that plan gives."""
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
        figure = (
            f"headroom of burst_ms: {said}; at {tried:.0f} ms the group keeps {group['share']:.2%}"
        )
        print(figure)
        return group["confidence_interval"][1] < 0.99, figure

    print("control, with a loss of 1% to 3%:")
    if breaks_within_headroom(*sets("group.*.loss=[0.01,0.03]"))[0]:
        finish(UNSURE, "the control broke")
    print("with a loss of 0.2% to 1%:")
    broke, figure = breaks_within_headroom()
    finish(int(broke), figure)
