"""The rows of `plan --compare` are fair."""

import base64
import random
import zlib

from cases.harness.case import CONTROL, KESTREL, conclude, finish, need, write
from cases.harness.claims import layercast, rival, simulcast_can, write_trace
from cases.harness.commands import as_json, sets
from cases.marks import case


@case("B148")
def test_one_stream_of_one_layer_is_the_plan_itself():
    """With one layer, `one-stream` is the plan itself, and must need no more slots."""
    WALKS = """
eNq9lF0OgCAMg29k9h3AW/Hg8U1MMIBM6IjuiZ9lHV1LwrZ0pN1QwnIUK56r4pI6+7kbR6euwXsV+ljXG5Cw0VqViFSZWIxm
huP8QBpdFYQwRWWy/JCmW2R+5HmiE+Tx7sDneegW/0J+9rvgvd9H9XVVJUSmi4jo4Jg2Z02J7pI14Qgej6MQkeIkGhUdKFyX
Yix6mvhCb0ra4xMqBHte
"""
    for walk in zlib.decompress(base64.b64decode(WALKS)).decode().split():
        name, flags = walk.split("=")
        write(name, [flags])
    scenario = write(
        "s.toml",
        """budget = 40
segments = 200
[video]
layer_kbps = [14]
[[mode]]
name="r"
packet_bytes=100
[[mode]]
name="f"
packet_bytes=125
[[group]]
name="g0"
phones=5
target_layer=1
loss=0.028638031653383633
burst_ms=20
mode_loss={f=[0.12708805256918487, 0.25417610513836975]}
[[group]]
name="g1"
phones=5
target_layer=1
trace={ file = "t1*.txt", format = "1-is-lost", interval_ms = 10 }
mode_loss={f=0.18127604979349585}
""",
    )
    needs = {
        row["name"]: row["min_budget"]
        for row in layercast("plan", scenario, "--compare")["compare"]
    }
    conclude(needs["one-stream"] <= needs["layered"], f"smallest budgets: {needs}")


@case("N37")
def test_every_promised_group_can_decode_the_one_stream():
    """On a trace, the one stream of `--compare` must be one that every promised group can
    decode.
    """
    coins = random.Random(1)
    lost = [False]
    while len(lost) < 20000:
        lost.append(coins.random() < (0.5 if lost[-1] else 0.1))
    write_trace("walk.txt", lost)
    TRACE = 'trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 10 }'
    MODEL = "loss = 0.167\nburst_ms = 20"
    scenario = write(
        "s.toml",
        f"""
budget = 80
packet_bytes = 16
segments = 400
spread_ms = 0
[video]
layer_packets = [28, 50]
[[group]]
name = "a"
phones = 600
target_layer = 1
{MODEL if CONTROL else TRACE}
""",
    )
    rows = {
        budget: rival(layercast("plan", scenario, f"budget={budget}", "--compare"), "one-stream")
        for budget in range(56, 84, 2)
    }
    need(
        all(row["min_budget"] <= budget for budget, row in rows.items()), "one stream does not fit"
    )
    budget = min(rows, key=lambda each: rows[each]["worst_success"])
    worst = rows[budget]["worst_success"]
    conclude(
        worst >= 0.9895, f"at {budget} slots, one stream reaches the worst phone in {worst:.2%}"
    )


@case("U4")
def test_simulcast_delivers_no_less_than_one_written_down():
    """The simulcast row must not deliver less than a simulcast that can be written down."""
    possible = simulcast_can(
        KESTREL,
        [
            ("pitch-side", 4000, 1400),
            ("lower-bowl", 2000, 510),
            ("upper-tier", 1000, 385),
            ("concourse", 300, 205),
        ],
        750,
    )
    said = rival(as_json("plan", KESTREL, "--compare"), "simulcast")["mean_kbps"]
    finish(
        int(said is not None and said < 0.99 * possible),
        f"simulcast in 2,500 slots: {said and round(said)} kbit/s said, {possible:.0f} possible",
    )


@case("U9")
def test_all_rows_are_for_the_same_channels():
    """All smallest budgets of --compare must be for one set of channels, or be refused."""

    def overhead(*words):
        return as_json("plan", KESTREL, "--compare", *words).get("simulcast_wins_at_overhead")

    mixed = overhead("--assume-independent")
    true, believed = overhead(), overhead(*sets("group.*.burst_ms=0"))
    right = mixed is None or min(abs(mixed - true), abs(mixed - believed)) < 0.05
    finish(
        int(not right),
        (
            f"simulcast wins from an overhead of {mixed}; "
            f"on the true channels {true:.2f}, on the believed ones {believed:.2f}"
        ),
    )
