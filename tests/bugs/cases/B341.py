"""The layers' column of units must not be given to a rate that is in some other unit."""

from bugs.harness.case import write
from bugs.harness.tables import control, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up

SIZES = ladder(30)
NAMES = ["base", "mid", "top"]


def read(unit, per_byte, heading, other):
    rows = (
        ",".join(str(round(size * per_byte)) for size in row) + f",{unit},{other(sum(row))}"
        for row in SIZES
    )
    return plan_sizes(write("a.csv", [f"base,mid,top,unit,{heading}", *rows]), NAMES)


control(read("bytes", 1, "bitrate_kbps", lambda size: size // 125), rates_of, kbps_of(SIZES))
for table in (
    ("bps", 8, "total_bitrate_kbps", lambda size: size // 125),
    ("kbps", 0.008, "bitrate_mbps", lambda size: size / 125_000),
    ("kbps", 0.008, "rate", lambda _: 25),
    ("kbps", 0.008, "bandwidth_mhz", lambda _: 10),
):
    judge(f"{table[0]} beside {table[2]}", read(*table), rates_of, None)
sum_up()
