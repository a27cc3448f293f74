"""An option that was typed must take effect, or be refused."""

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.tables import GROUP, ask, fit, judge, lost_of, one_in_ten, sum_up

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
    fit("t.csv", "received-seq", "--where", "status=!timeout", "--where", "status=!unreachable"),
    lost_of,
    (300, 3000),
)
judge(
    "--where status=!time-out, which no row has",
    fit("t.csv", "received-seq", "--where", "status=!time-out"),
    lost_of,
    None,
)
sum_up()
