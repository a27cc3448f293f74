"""A negative loss must not take back losses from long before, nor take minutes to look for them."""

import random

from bugs.harness.case import write
from bugs.harness.commands import counted
from bugs.harness.tables import fit, judge, lost_of, record, sum_up

# What a slow machine does in 20 s. `bench/run limits` has the time.
MOST_INSTRUCTIONS = 20 * 10**9

draw = random.Random(2)


def work_for(rows, loss):
    """The table begins with an outage. After it, every second row has that loss."""
    table = ["sent,lost"] + ["25,25"] * (rows // 51) + ["25,0", f"25,{loss}"] * (25 * rows // 51)
    done, work = counted("fit", write("c.csv", table), "--format", "counts", "--interval-ms", 10)
    record(f"{rows:,} rows with {loss}", done.returncode in (0, 2), f"status {done.returncode}")
    return work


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
ratio = work_for(40_800, -1) / work_for(40_800, 1)
record("negative losses beside positive ones", ratio <= 1.5, f"{ratio:.2f} times the instructions")
if ratio <= 1.5:  # Otherwise this count would take many minutes.
    work = work_for(204_000, -1)
    record(
        "204,000 rows, half of them negative", work <= MOST_INSTRUCTIONS, f"{work:,} instructions"
    )
sum_up()
