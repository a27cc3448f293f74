"""Ordinary files that the manual says are fine. Each must give what the clean file gives or, if
ambiguous, the true cause.
"""

from bugs.harness.case import write
from bugs.harness.tables import (
    control,
    fit,
    judge,
    lost_of,
    one_in_ten,
    plan_sizes,
    rates_of,
    sum_up,
)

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
    "a title above headings in another script", ["Walk", "время,номер"] + timed, "--column", "номер"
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
    write(name, [(64536 + i) % 65536 for i in got if (i < 1000) == is_first] + [65535] * is_first)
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
