"""A column of labels beside the sizes is no summary, where each row has a label of that kind."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up

ROWS = ladder(12)
LAYERS = ["base", "mid", "top"]


def table(heading, labels):
    rows = (",".join(map(str, [second, labels[second], *row])) for second, row in enumerate(ROWS))
    return plan_sizes(write("sizes.csv", [f"time,{heading},base,mid,top", *rows]), LAYERS)


control(table("motion", ["low", "high", "medium"] * 4), rates_of, kbps_of(ROWS))
for heading, labels in (
    ("motion", ["low", "avg", "max"] * 4),
    ("period", [each for each in ("Q1", "Q2", "Q3", "Q4", "OT", "OT") for _ in range(2)]),
    ("source", ["cam1", "cam2", "cam1", "cam3", "cam3"] * 2 + ["replay"] * 2),
):
    judge(heading, table(heading, labels), rates_of, kbps_of(ROWS), may_refuse=False)
sum_up()
