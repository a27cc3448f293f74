"""A spreadsheet's padding around a grid of flags must not become an outage in silence."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

WIDTH = 50
LOST = one_in_ten(1000)
RIGHT = len(LOST), 1000
# As for L78, a lost packet has an empty cell. None is at an edge of the grid.
FLAGS = ["1" if at not in LOST else "" if 0 < at % WIDTH < WIDTH - 1 else "0" for at in range(1000)]
GRID = [",".join(FLAGS[at : at + WIDTH]) for at in range(0, 1000, WIDTH)]
PADDING = "," * (WIDTH - 1)


def read(lines):
    return fit(write("grid.csv", lines), "0-is-lost", "--column=*", "--empty=lost")


control(read(GRID), lost_of, RIGHT)
judge("a blank row under a title", read(["Walk" + PADDING, PADDING, *GRID]), lost_of, RIGHT)
judge("blank rows at the end", read(GRID + 5 * [PADDING]), lost_of, RIGHT)
judge("a short last row", read([*GRID, "1" + PADDING]), lost_of, (len(LOST), 1001))
judge(
    "a separator after each flag",
    read([row + "," for row in (*GRID, "1")]),
    lost_of,
    (len(LOST), 1001),
)
sum_up()
