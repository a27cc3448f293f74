"""A receiver that lost nothing can be picked with `where` beside one that got nothing."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

RIGHT = 0, 1000


def read(other):
    rows = (row for at in range(1000) for row in ("near,0", f"far,{other(at)}"))
    file = write("both.csv", ["phone,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", "--where=phone=near")


control(read(lambda at: at % 2), lost_of, RIGHT)
judge("the other is dead", read(lambda _: 1), lost_of, RIGHT, may_refuse=False)
sum_up()
