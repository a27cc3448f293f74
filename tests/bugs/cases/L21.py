"""A layer's heading that names another unit must be refused, also in camel case."""

from bugs.harness.case import UNSURE, finish, write
from bugs.harness.tables import control, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up

rows = ladder(50)


def read(unit, factor):
    headings = [layer + unit for layer in ("base", "mid", "top")]
    table = [",".join(headings)] + [
        ",".join(str(round(size * factor)) for size in row) for row in rows
    ]
    return plan_sizes(write("sizes.csv", table), headings)


control(read("Bytes", 1), rates_of, kbps_of(rows))
if read("_bitrate", 8 / 1000)["status"] != 2:
    finish(UNSURE, "base_bitrate is not refused")
for unit, factor in (
    ("Bitrate", 8 / 1000),
    ("Rate", 8 / 1000),
    ("Packets", 1 / 1000),
    ("_pkts", 1 / 1000),
    ("Bits", 8),
):
    judge("base" + unit, read(unit, factor), rates_of, None)
sum_up()
