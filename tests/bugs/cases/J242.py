"""In a short table of sizes without headings, times that start above 0 are no base layer."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up


def plan(rows):
    return plan_sizes(write("sizes.csv", [",".join(map(str, row)) for row in rows]))


control(plan(ladder(3)), rates_of, kbps_of(ladder(3)))
for count in 3, 7:
    sizes = ladder(count)
    timed = [[1000 * segment, *row] for segment, row in enumerate(sizes, 1)]
    judge(f"{count} rows", plan(timed), rates_of, kbps_of(sizes))
sum_up()
