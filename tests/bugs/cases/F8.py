"""A table that gives another unit must be refused, however it is written."""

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
body = [",".join(str(round(size * 8 / 1000)) for size in row) for row in sizes]
control(
    plan_sizes(write("z.csv", ["# Sizes in bytes"] + [",".join(map(str, row)) for row in sizes])),
    rates_of,
    kbps_of(sizes),
)
for top in [
    "# base_kbps,mid_kbps,top_kbps",
    "# kbps",
    "# unit = kbps",
    "# Layer rates, kbit/s",
    "Layer rates - kbps",
]:
    judge(top, plan_sizes(write("z.csv", [top] + body)), rates_of, None)
rows = ["sent,lost", "count,%"] + ["250,20"] * 60
judge(
    "counts, with % in the row of units",
    fit(write("c.csv", rows), "counts"),
    lost_of,
    (3000, 15000),
)
sum_up()
