"""Unless `fit` warns, a plan for its model must keep the promise on the trace itself."""

import random

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.tables import GROUP, ask, fit, record, sum_up


def walk(period, outage, jitter):
    """Twenty minutes at 100 packets a second: 2% stray losses, and outages of one length."""
    draw = random.Random(1)
    flags, at = [int(draw.random() < 0.02) for _ in range(120_000)], 0
    while at + outage < len(flags):
        flags[at : at + outage] = [1] * outage
        at += period + draw.randint(-jitter, jitter)
    return flags


def plan(channel, keys):
    group = GROUP.replace("100", "1000")
    return ask(
        "plan",
        write(
            "s.toml",
            (
                f"budget = 400\nsegments = 600\n{keys}\n[video]\nlayer_kbps ="
                f" [1000]\n{group}{channel}\n"
            ),
        ),
    )


for run, (name, flags, keys) in enumerate(
    [
        (
            '400 ms every 30 s, protect = "group"',
            walk(3000, 40, 300),
            'protect = "group"\nspread_ms = 0',
        ),
        (
            "100 ms every second, on air 250 ms of it",
            walk(100, 10, 0),
            "air = { period_ms = 1000, on_ms = 250 }",
        ),
        (
            "10 ms every 80, on air 20 ms of them",
            walk(8, 1, 0),
            "segment_ms = 1040\nair = { period_ms = 80, on_ms = 20 }",
        ),
    ]
):
    fitted = fit(write("t.txt", flags), "1-is-lost", interval=10)
    if fitted["status"] != 0:
        finish(UNSURE, fitted["stderr"])
    if fitted["warnings"]:
        record(name, True, "warned: " + fitted["warnings"][0])
        continue
    replay, model = plan(fitted["replay_line"], keys), plan(fitted["model_lines"], keys)
    if model["min_budget"] is None:
        record(name, True, "no budget is enough for the model")
        continue
    played = ask(
        "simulate",
        "s.toml",
        "--freeze",
        "--set",
        "group.stand." + fitted["replay_line"],
        "--set",
        f"budget={model['min_budget']}",
        "--out",
        f"run{run}",
    )
    record(
        name,
        played["status"] == 0,
        (
            f"no warning; the model asks {model['min_budget']} slots, the replay"
            f" {replay['min_budget']}; on the trace that plan is {played['verdict']}, at"
            f" {played['groups'][0]['share']:.2%}"
        ),
    )
sum_up()
