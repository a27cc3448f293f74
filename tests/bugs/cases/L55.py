"""Sizes in another unit are refused, however the table names that unit."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up

ROWS = ladder(12)


def table(form, scale, unit=None):
    names = [form.format(layer) for layer in (1, 2, 3)]
    rows = [[round(size * scale) for size in row] + [unit] * bool(unit) for row in ROWS]
    lines = [",".join(map(str, row)) for row in [names + ["unit"] * bool(unit), *rows]]
    return plan_sizes(write("sizes.csv", lines), names)


control(table("bytes{}", 1), rates_of, kbps_of(ROWS))
for form in "kb{}", "kbytes{}", "L{} (K)", "l{}_datarate", "npkts{}":
    judge(form, table(form, 1 / 1000), rates_of, None)
judge("L1 (b/s)", table("L{} (b/s)", 8), rates_of, None)
judge("a column that says kB", table("L{}", 1 / 1000, "kB"), rates_of, None)
sum_up()
