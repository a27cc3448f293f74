"""Rows that are no segments, such as a spreadsheet's Max, must not be planned as segments."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, ladder, plan_sizes, sum_up

ROWS = ladder(12)
LAYERS = ["base", "mid", "top"]
LINES = [f"seg{at}," + ",".join(map(str, row)) for at, row in enumerate(ROWS)]


def segments(answer):
    return int(answer["stderr"].split(" segments of ")[0].split()[-1])


def with_last_row(label, figure):
    last = ",".join([label, *(str(figure(column)) for column in zip(*ROWS))])
    return plan_sizes(write("sizes.csv", ["name,base,mid,top", *LINES, last]), LAYERS)


def mean(column):
    return sum(column) // len(column)


control(plan_sizes(write("sizes.csv", ["name,base,mid,top", *LINES]), LAYERS), segments, 12)
for label, figure in ("Average", mean), ("Avg", mean), ("Average:", mean), ("Max", max):
    judge(label, with_last_row(label, figure), segments, 12)
heights = write("sizes.csv", ["360,720,1080", *(line.partition(",")[2] for line in LINES)])
judge("headed by heights", plan_sizes(heights), segments, 12)
judge("  and named", plan_sizes(heights, ["360", "720", "1080"]), segments, 12, may_refuse=False)
sum_up()
