"""Sizes in kB do not pass for bytes."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import judge, ladder, plan_sizes, rates_of, sum_up
from cases.marks import case


@case("KA35")
def test_a_unit_within_capitals_or_right_after_a_year_is_refused():
    """With --control, a mark parts it from them."""
    mark = "_" if CONTROL else ""
    sizes = [row[0] // 1000 for row in ladder(12)]
    title = f"# Final 2024{',' if CONTROL else ''} kB per segment"
    for top in [f"BASE{mark}KB{mark}PERSEGMENT"], [title, "layer1"]:
        judge(top[0], plan_sizes(write("sizes.csv", [*top, *sizes]), top[-1:]), rates_of, None)
    sum_up()
