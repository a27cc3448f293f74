"""An unread column of times or numbers shows that rows are missing, or doubled. The file must not
be read as whole.
"""

import random

from bugs.harness.case import write
from bugs.harness.tables import (
    fit,
    judge,
    ladder,
    lost_of,
    one_in_ten,
    plan_sizes,
    rates_of,
    sum_up,
)

draw, lost, sizes = random.Random(2), one_in_ten(3000), ladder(30)
NAMED = ["--column", "sent=sent,lost=lost"]


def is_enough(got, right):
    return got[0] >= 0.95 * right[0] and abs(got[1] - right[1]) <= 0.02 * right[1]


rows = ["time,sent,lost"] + [f"{i + draw.uniform(0, .05):.3f},250,2" for i in range(300)]
judge(
    "counts, with times that only jitter",
    fit(write("t.csv", rows), "counts", *NAMED),
    lost_of,
    (600, 75000),
    may_refuse=False,
)
rows = ["time,lost"] + [
    f"{i / 50 + draw.uniform(0, .004):.4f},{int(i in lost)}" for i in range(3000)
]
judge(
    "flags, with times that only jitter",
    fit(write("t.csv", rows), "1-is-lost", "--column", "lost"),
    lost_of,
    (300, 3000),
    may_refuse=False,
)
rows = ["time,sent,lost"] + [
    f"{i + 10 * (i >= 100)},{'2750,2502' if i == 100 else '250,2'}" for i in range(290)
]
judge(
    "counts, with a skip that its row makes up for",
    fit(write("t.csv", rows), "counts", *NAMED),
    lost_of,
    (3080, 75000),
    may_refuse=False,
)

rows = ["time,sent,lost"] + [f"{i},250,2" for i in range(300) if not 100 <= i < 130]
judge(
    "counts, no row for 30 s",
    fit(write("t.csv", rows), "counts", *NAMED),
    lost_of,
    (8040, 75000),
    is_near=is_enough,
)
rows = ["time,seat,sent,lost"] + [
    f"{i},{seat},250,{gone}" for i in range(300) for seat, gone in (("a", 2), ("b", 100))
]
judge(
    "counts, each time twice for two seats",
    fit(write("t.csv", rows), "counts", *NAMED),
    lost_of,
    None,
)
rows = ["time,lost"] + [f"{i / 50:.2f},0" for i in range(3000) if not 1000 <= i < 1300]
judge(
    "flags, no row for 6 s",
    fit(write("t.csv", rows), "1-is-lost", "--column", "lost"),
    lost_of,
    (300, 3000),
    is_near=is_enough,
)

# The user names the wrong column. It shows no loss, while the one beside it counts by ones and
# skips.
got = [i for i in range(3000) if i not in lost]
rows = ["seq,duplicate"] + [f"{i},False" for i in got]
judge(
    "flags of another thing, beside numbers that skip",
    fit(write("t.csv", rows), "1-is-lost", "--column", "duplicate"),
    lost_of,
    (300, 3000),
)
rows = ["No.,seq"] + [f"{row + 1},{5000 + i}" for row, i in enumerate(got)]
judge(
    "frame numbers, beside numbers that skip",
    fit(write("t.csv", rows), "received-seq", "--column", "No."),
    lost_of,
    (300, 3000),
)

rows = ["time,base,mid,top"] + [
    ",".join(map(str, [i, *row])) for i, row in enumerate(sizes) if not 10 <= i < 20
]
judge(
    "sizes, ten segments missing",
    plan_sizes(write("z.csv", rows), ["base", "mid", "top"]),
    rates_of,
    None,
)
rows = ["seg,layer,bytes"] + [
    f"{i},{layer},{size}" for i, row in enumerate(sizes) for layer, size in enumerate(row)
]
judge("sizes, a row for each layer", plan_sizes(write("z.csv", rows), ["bytes"]), rates_of, None)
sum_up()
