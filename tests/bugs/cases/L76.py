"""Tables of sizes that are misread: a shifted heading, a last line cut off, and thousands."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up

SIZES = ladder(30)
RIGHT = kbps_of(SIZES)
ROWS = [",".join(map(str, row)) for row in SIZES]
NAMES = ["base", "mid", "top"]

control(plan_sizes(write("a.csv", ["base,mid,top", *ROWS]), NAMES), rates_of, RIGHT)
# As R's write.table(sep = ",", na = "") saves it: the rows' names have no heading.
rows = (f"{at + 1},{row}," for at, row in enumerate(ROWS))
judge("row names", plan_sizes(write("b.csv", ["base,mid,top,note", *rows]), NAMES), rates_of, RIGHT)

cut = "\n".join(["base,mid,top", *ROWS[:3], "37500,87500,40"])  # Of 400000.
judge("cut off", plan_sizes(write("c.csv", cut), NAMES), rates_of, None)

for unit in " ('000)", " (thousands)", "_k":
    names = [name + unit for name in NAMES]
    rows = (",".join(str(size // 1000) for size in row) for row in SIZES)
    judge(unit, plan_sizes(write("d.csv", [",".join(names), *rows]), names), rates_of, None)
sum_up()
