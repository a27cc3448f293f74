"""Sound tables of sizes that 0.4.0 read must not be refused for a heading or a side column."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up

ROWS = ladder(30)
RIGHT = kbps_of(ROWS)
LAYERS = ["base", "mid", "top"]


def sizes(layers, side="time", cells_of=str):
    rows = (",".join([cells_of(at), *map(str, row)]) for at, row in enumerate(ROWS))
    return plan_sizes(write("sizes.csv", [",".join([side, *layers]), *rows]), layers)


control(sizes(LAYERS), rates_of, RIGHT)
for name, answer in (
    ("bit depths", sizes(["base_8bit", "mid_8bit", "top_10bit"])),
    ("a scene beside seconds", sizes(LAYERS, "time,scene", lambda at: f"{at},{at // 4}")),
    ("the same in hours", sizes(LAYERS, "time,scene", lambda at: f"14:10:{at:02},{at // 4}")),
):
    judge(name, answer, rates_of, RIGHT, may_refuse=False)
sum_up()
