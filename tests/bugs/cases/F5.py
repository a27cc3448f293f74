"""A summary row must be left out or refused, wherever it stands."""

from bugs.harness.case import write
from bugs.harness.tables import (
    control,
    fit,
    judge,
    kbps_of,
    ladder,
    lost_of,
    plan_sizes,
    rates_of,
    sum_up,
)

sizes = ladder(30)
LAYERS, TOTAL = ["base", "mid", "top"], [sum(column) for column in zip(*sizes)]


def line(*cells):
    return ",".join(map(str, cells))


def read_sizes(rows):
    return plan_sizes(write("z.csv", ["name,base,mid,top"] + rows), LAYERS)


body = [line(f"clip{i}", *row) for i, row in enumerate(sizes)]
control(read_sizes(body), rates_of, kbps_of(sizes))
judge(
    "sizes, then Total and Average",
    read_sizes(body + [line("Total", *TOTAL), line("Average", *(t // 30 for t in TOTAL))]),
    rates_of,
    kbps_of(sizes),
)
judge(
    "sizes, under their Total", read_sizes([line("Total", *TOTAL)] + body), rates_of, kbps_of(sizes)
)
half = [sum(column) for column in zip(*sizes[:15])]
judge(
    "sizes, with a sum at half-time",
    read_sizes(body[:15] + [line("", *half)] + body[15:]),
    rates_of,
    kbps_of(sizes),
)

rows = ["sent,lost"] + ["250,5"] * 60 + ["0,0"] * 3 + ["1000,755"] + ["250,5"] * 56
judge(
    "counts, with an outage that is counted late",
    fit(write("c.csv", rows), "counts"),
    lost_of,
    (1335, 30000),
    may_refuse=False,
)
rows = ["sent,lost"] + (["250,5"] * 60 + ["15000,300"]) * 2
judge(
    "two runs of counts, each with its sum",
    fit(write("c.csv", rows), "counts"),
    lost_of,
    (600, 30000),
)
rows = ["interval,sent,lost"] + (
    [f"{i}.0-{i + 1}.0,250,5" for i in range(60)] + ["0.0-60.0,15000,300"]
) * 2
judge(
    "the same, with intervals",
    fit(write("c.csv", rows), "counts", "--column", "sent=sent,lost=lost"),
    lost_of,
    (600, 30000),
)
sum_up()
