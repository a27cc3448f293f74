"""The replay of counts must not be milder than the walk that they were counted from."""

import random

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.tables import GROUP, ask, fit, judge, record, sum_up


def scenario(trace, keys):
    return write(
        "s.toml",
        (
            f"budget = 2000\nsegments = 300\n{keys}\n[video]\nlayer_kbps = [1000]\n{GROUP}trace ="
            f" {trace}\n"
        ),
    )


def walk(outage, every):
    """Twenty minutes at 250 packets a second. Outages of one length begin at any moment."""
    draw, flags = random.Random(1), [0] * 300_000
    for begin in range(0, len(flags), every):
        at = begin + draw.randrange(every // 2)
        flags[at : at + outage] = [1] * outage
    return flags


PACKETS = '{ file = "t.txt", format = "1-is-lost", interval_ms = 4 }'
COUNTS = '{ file = "c.csv", format = "counts", interval_ms = 1000 }'
for run, (name, flags, keys) in enumerate(
    [
        ("an outage of 1 s every 25 s", walk(250, 6250), ""),
        ("an outage of 0.6 s every 60 s, no spread", walk(150, 15000), "spread_ms = 0"),
    ]
):
    write("t.txt", flags)
    write(
        "c.csv", ["sent,lost"] + [f"250,{sum(flags[i:i + 250])}" for i in range(0, len(flags), 250)]
    )
    true, counted = ask("plan", scenario(PACKETS, keys)), ask("plan", scenario(COUNTS, keys))
    if true["status"] != 0 or counted["status"] not in (0, 3):
        finish(UNSURE, "a plan failed: " + true["stderr"][-200:] + counted["stderr"][-200:])
    if counted["min_budget"] is None:
        record(name, True, "no budget is enough for the counts")
        continue
    played = ask(
        "simulate",
        "s.toml",
        "--freeze",
        "--set",
        f"group.stand.trace={PACKETS}",
        "--set",
        f"budget={counted['min_budget']}",
        "--out",
        f"run{run}",
    )
    record(
        name,
        counted["min_budget"] >= 0.97 * true["min_budget"] and played["status"] == 0,
        (
            f"counts ask {counted['min_budget']} slots, the walk {true['min_budget']}; "
            f"on the walk that plan is {played['verdict']}, at {played['groups'][0]['share']:.2%}"
        ),
    )


def longest(answer):
    return round(answer["trace"]["longest_outage_ms"])


def lasts(got, right):
    return got >= 0.9 * right


rows = ["sent,lost"] + ["250,0"] * 100 + ["130,130"] * 4 + ["250,0"] * 100
judge(
    "four quiet rows lose all: longest outage in ms",
    fit(write("c.csv", rows), "counts"),
    longest,
    4000,
    is_near=lasts,
)
rows = ["received,lost"] + ["248,2"] * 135 + ["0,0"] * 30 + ["248,2"] * 135
judge(
    "30 rows of nothing in mid-file: longest outage in ms",
    fit(write("c.csv", rows), "counts"),
    longest,
    30000,
    is_near=lasts,
)
sum_up()
