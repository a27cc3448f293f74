"""The headings `360,720` are no segment, however small the layers below them are."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, plan_sizes, rates_of, sum_up

table = write("sizes.csv", ["360,720", "2000,5000", "3000,4000", "2500,6000"])
control(plan_sizes(table, ["360", "720"]), rates_of, [20, 60])
judge("unnamed", plan_sizes(table), rates_of, [20, 60])
sum_up()
