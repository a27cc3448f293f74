"""What `fit` offers keeps the promise on the trace itself."""

import random

from cases.harness.case import CONTROL, UNSURE, conclude, finish, need, write
from cases.harness.tables import (
    GROUP,
    ask,
    control,
    fit,
    judge,
    lost_of,
    one_in_ten,
    plan_sizes,
    rates_of,
    record,
    sum_up,
)
from cases.marks import case


@case("F10")
def test_a_plan_for_the_model_holds_on_the_trace():
    """Unless `fit` warns, a plan for its model must keep the promise on the trace itself."""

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


@case("L59")
def test_a_plan_for_the_model_holds_on_harder_traces():
    """Unless `fit` warns, a plan for its model keeps the promise on the trace itself."""
    # Ten minutes at 0.1% loss, with 4% for half a minute of every five. The control is steady.
    draw = random.Random(6)
    chances = (0.04 if at // 15_000 % 10 == 1 else 0.001 for at in range(300_000))
    walk = write("walk.txt", [int(draw.random() < (0.005 if CONTROL else p)) for p in chances])
    model = fit(walk, "1-is-lost", interval=2)
    need(model["status"] == 0, model["stderr"])
    if model["warnings"]:
        conclude(True, f"fit warns: {model['warnings']}")

    scenario = write(
        "s.toml",
        (
            "budget = 100\nsegments = 600\n[video]\nlayer_kbps = [120]\n"
            f"[[group]]\nname = \"stand\"\nphones = 200\ntarget_layer = 1\n{model['model_lines']}"
        ),
    )
    replay = f"--set=group.stand.{model['replay_line']}"
    budget = ask("plan", scenario)["min_budget"]
    verdict = ask("simulate", scenario, f"--set=budget={budget}", "--freeze", replay, "--out=run")
    need(verdict["status"] in (0, 1), verdict["stderr"])
    conclude(
        verdict["verdict"] == "kept",
        (
            f"the model needs {budget} slots, and the replay"
            f" {ask('plan', scenario, replay)['min_budget']}; on the trace its plan is"
            f" {verdict['verdict']}, at {verdict['groups'][0]['share']:.2%}"
        ),
    )


def compare_budgets(*walks):
    """Unless `fit` warns, its model must ask for about as much budget as the replay, or more."""
    HEAD = """budget = 3000
packet_bytes = 64
segments = 300
[video]
layer_packets = [{}]
[[group]]
name = "stand"
phones = 1000
target_layer = 1
"""
    for seed, loss, packets in walks:
        draw = random.Random(seed)
        file = write("walk.txt", (int(draw.random() < loss) for _ in range(20_000)))
        found = fit(file, "1-is-lost")
        need(not found["warnings"], "fit warns")
        lines = f"loss = {found['loss']}\nburst_ms = {found['burst_ms']}\n"
        model = write("model.toml", HEAD.format(packets) + lines)
        replay = write("replay.toml", HEAD.format(packets) + found["replay_line"])
        budget, needed = (ask("plan", one)["min_budget"] for one in (model, replay))
        trace = found["replay_line"].split("=", 1)[1]
        tried = ask(
            "plan", model, f"--set=budget={budget}", "--freeze", f"--set=group.stand.trace={trace}"
        )
        worst = tried["with_bursts"]["groups"][0]["worst_success"]
        record(
            f"{loss} lost, {packets} packets",
            budget >= 0.9 * needed,
            f"the model asks {budget} and the replay {needed}; its worst phone gets {worst:.4f}",
        )
    sum_up()


@case("L75")
def test_the_model_asks_as_much_budget_as_the_replay():
    compare_budgets((1, 0.3, 4), (2, 0.3, 2), (3, 0.3, 4), (4, 0.125, 8))


@case("V118")
def test_the_model_asks_as_much_for_a_layer_of_one_packet():
    compare_budgets(*((percent, percent / 100, 1) for percent in (4, 5, 6, 11, 12, 13, 14)))


@case("F11")
def test_a_typed_option_takes_effect_or_is_refused():
    """An option that was typed must take effect, or be refused."""
    lost = one_in_ten(3000)
    write(
        "s.toml",
        "budget = 400\nsegments = 5\n[video]\nlayer_kbps = [300]\n"
        + GROUP
        + "loss = 0.1\nburst_ms = 150\n",
    )

    def budget(answer):
        return answer["min_budget"]

    calm = ask("plan", "s.toml", "--set", "group.*.burst_ms=")
    if calm["status"] != 0:
        finish(UNSURE, calm["stderr"])
    for setting in ["group.*.burst=", "groups.*.burst_ms=", "burst_ms="]:
        judge(f"--set {setting}", ask("plan", "s.toml", "--set", setting), budget, None)

    for run, (name, options) in enumerate(
        [
            (
                "a --vary inside a later one",
                ["--vary", "group.stand.loss=0.05,0.3", "--vary", "group.*.loss=0.1"],
            ),
            (
                "a --vary of a rival key",
                ["--vary", "group.*.burst_ms=10,200", "--vary", "group.*.burst_packets=2"],
            ),
        ]
    ):
        judge(
            name + ": different budgets",
            ask("sweep", "s.toml", *options, "--out", f"sweep{run}"),
            lambda answer: len({point["min_budget"] for point in answer["points"]}),
            2,
        )

    write(
        "t.csv",
        ["seq,status"]
        + [
            f"{i},{('timeout' if i % 10 else 'unreachable') if i in lost else 'ok'}"
            for i in range(3000)
        ],
    )
    judge(
        "--where twice for one column",
        fit(
            "t.csv", "received-seq", "--where", "status=!timeout", "--where", "status=!unreachable"
        ),
        lost_of,
        (300, 3000),
    )
    judge(
        "--where status=!time-out, which no row has",
        fit("t.csv", "received-seq", "--where", "status=!time-out", "--sent=3000"),
        lost_of,
        None,
    )
    sum_up()


@case("F13")
def test_ordinary_files_read_like_the_clean_one():
    """Ordinary files that the manual says are fine. Each must give what the clean file gives
    or, if ambiguous, the true cause.
    """
    got = sorted(set(range(3000)) - one_in_ten(3000))
    RIGHT, timed = (300, 3000), [f"{i / 50:.2f},{i}" for i in got]

    def trace(name, rows, *options, is_ambiguous=False):
        answer = fit(write("t.csv", rows), "received-seq", *options)
        judge(
            name,
            answer,
            lost_of,
            RIGHT,
            may_refuse=is_ambiguous and "must name one column" not in answer["stderr"],
        )

    control(
        fit(write("t.csv", ["Walk", "time,seq"] + timed), "received-seq", "--column", "seq"),
        lost_of,
        RIGHT,
    )
    trace("a row of units with `packets`", ["time,seq", "s,packets"] + timed, "--column", "seq")
    trace(
        "two title rows with numbers",
        ["interval_ms,20", "sent,3000", "time,seq"] + timed,
        "--column",
        "seq",
        is_ambiguous=True,
    )
    trace(
        "a title above headings in another script",
        ["Walk", "время,номер"] + timed,
        "--column",
        "номер",
    )
    trace(
        "blanks and decimal commas",
        ["time seq"] + [row.replace(",", " ").replace(".", ",") for row in timed],
        "--column",
        "seq",
        is_ambiguous=True,
    )
    trace(
        "a first column headed #",
        ["#,time,seq"] + [f"{n},{row}" for n, row in enumerate(timed)],
        "--column",
        "seq",
        is_ambiguous=True,
    )
    trace(
        "a comment that quotes the manual's grep",
        [r"# grep -oP 'bytes from.*icmp_seq=\K\d+' ping.log"] + got,
    )
    pieces = [
        write(
            name, [(64536 + i) % 65536 for i in got if (i < 1000) == is_first] + [65535] * is_first
        )
        for name, is_first in (("a.txt", True), ("b.txt", False))
    ]
    judge(
        "pieces that part after 65535",
        fit(pieces, "received-seq", "--joined"),
        lambda answer: lost_of(answer)[1],
        3000,
        may_refuse=False,
    )
    rows = ["layer1,layer2,layer3"] + [
        ",".join(f"{size:.3f}" for size in row) for row in [[37500, 87500, 125000]] * 30
    ]
    judge(
        "sizes such as 37500.000",
        plan_sizes(write("z.csv", rows)),
        rates_of,
        [300, 1000, 2000],
        may_refuse=False,
    )
    sum_up()
