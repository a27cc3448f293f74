"""Columns beside the sizes that say nothing against them."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import judge, kbps_of, ladder, plan_sizes, rates_of, sum_up
from cases.marks import case


@case("V54")
def test_frames_ticks_and_minutes_are_no_seconds():
    """Each row is one segment of a second."""
    sizes = ladder(40)
    for heading, cell in (
        ("duration_frames", lambda row: 30),
        ("duration_ticks", lambda row: 12800),
        ("minute", lambda row: f"{row / 60:.4f}"),
        ("progress", lambda row: 2.5 * row),
    ):
        rows = (f"{'x' if CONTROL else cell(at)},{row[0]}" for at, row in enumerate(sizes))
        answer = plan_sizes(write("sizes.csv", [f"{heading},layer1", *rows]), ["layer1"])
        judge(heading, answer, rates_of, kbps_of(sizes)[:1], may_refuse=False)
    sum_up()
