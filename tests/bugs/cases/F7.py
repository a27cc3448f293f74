"""A heading that is a number names another column. So may one column be read twice."""

from bugs.harness.case import write
from bugs.harness.tables import (
    control,
    fit,
    judge,
    kbps_of,
    ladder,
    lost_of,
    one_in_ten,
    plan_sizes,
    rates_of,
    sum_up,
)

sizes, lost = ladder(30), one_in_ten(3000)
body = [",".join(map(str, [i, *row])) for i, row in enumerate(sizes)]
control(
    plan_sizes(write("z.csv", ["segment,a,b,c"] + body), ["a", "b", "c"]), rates_of, kbps_of(sizes)
)
judge(
    'layers headed 1, 2, 3, named ["1", "2", "3"]',
    plan_sizes(write("z.csv", ["segment,1,2,3"] + body), ["1", "2", "3"]),
    rates_of,
    kbps_of(sizes),
)
judge(
    'layers headed 0, 1, 2, named ["0", "1", "2"]',
    plan_sizes(write("z.csv", ["segment,0,1,2"] + body), ["0", "1", "2"]),
    rates_of,
    kbps_of(sizes),
)
rows = ["time,1,2"] + [f"{i / 50},0,{int(i in lost)}" for i in range(3000)]
judge(
    "receivers headed 1 and 2, --column 2",
    fit(write("t.csv", rows), "1-is-lost", "--column", 2),
    lost_of,
    (300, 3000),
)
judge(
    "one layer named twice",
    plan_sizes(write("z.csv", ["segment,a,b,c"] + body), ["a", "b", "b"]),
    rates_of,
    None,
)
judge(
    "one column as sent and as received",
    fit(write("c.csv", ["tx,rx"] + ["250,200"] * 30), "counts", "--column", "sent=1,received=tx"),
    lost_of,
    None,
)
sum_up()
