"""A negative loss must not take back losses from long before, nor take minutes to look for them."""

import random

from bugs.harness.case import write
from bugs.harness.commands import counted
from bugs.harness.tables import fit, judge, lost_of, record, sum_up

# `bench/run limits` has the time.
INSTRUCTIONS_A_ROW = 60_000

draw = random.Random(2)


def is_enough(got, right):
    return got[0] >= 0.95 * right[0] and got[1] == right[1]


rows = ["sent,lost"] + ["250,3", "250,-1"] * 30
judge(
    "a packet that is one row late",
    fit(write("c.csv", rows), "counts"),
    lost_of,
    (60, 15000),
    may_refuse=False,
)
rows = (
    ["sent,received"] + ["250,250"] * 10 + ["250,0"] * 4 + ["250,251", "250,251", "250,250"] * 500
)
judge(
    "an outage of 4 s, then 25 minutes with some duplicates",
    fit(write("c.csv", rows), "counts", "--totals=false"),
    lost_of,
    (1000, 378500),
    is_near=is_enough,
)
losses = [draw.randrange(15, 35) for _ in range(300)]
rows = ["highest,lost"] + [f"{250 * (i + 1)},{gone}" for i, gone in enumerate(losses)]
judge(
    "sent is a total and lost is not, with the offered --totals",
    fit(write("c.csv", rows), "counts", "--column", "sent=highest,lost=lost", "--totals"),
    lost_of,
    (sum(losses), 75000),
)
# The smaller file spares us the count of a search that grows with the square of the rows.
for share in (10, 1):
    rows = ["25,25"] * (4000 // share) + ["25,0", "25,-1"] * (100_000 // share)
    table = write("c.csv", ["sent,lost", *rows])
    done, work = counted("fit", table, "--format", "counts", "--interval-ms", 10)
    is_right = done.returncode in (0, 2) and work <= INSTRUCTIONS_A_ROW * len(rows)
    record(
        f"{len(rows):,} rows, half of them negative",
        is_right,
        f"status {done.returncode}, after {work // len(rows):,} instructions a row",
    )
    if not is_right:
        break
sum_up()
