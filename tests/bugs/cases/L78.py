"""Empty cells and rows that stand for lost packets must not vanish."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

ROWS = 15_000


def flags(outage, lost):
    return [lost if at in outage or at % 100 == 5 else "1" for at in range(ROWS)]


def grid(cells, *options):
    rows = (",".join(cells[at : at + 50]) for at in range(0, ROWS, 50))
    return fit(write("grid.csv", rows), "0-is-lost", "--column=*", *options)


OUTAGE = range(7000, 7150)
control(grid(flags(OUTAGE, "0")), lost_of, (298, ROWS))
judge("a row a second", grid(flags(OUTAGE, ""), "--empty=lost"), lost_of, (298, ROWS))

column = [*flags((), "0")[:-500], *[""] * 500]
file = write("column.csv", ["ok", *column])
control(fit(file, "0-is-lost", "--empty=lost"), lost_of, (645, ROWS))
judge("500 empty rows at the end", fit(file, "0-is-lost"), lost_of, (645, ROWS))
sum_up()
