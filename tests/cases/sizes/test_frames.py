"""A list of frames is no table of segments."""

import random

from cases.harness.case import write
from cases.harness.tables import judge, kbps_of, plan_sizes, rates_of, record, sum_up
from cases.marks import case


@case("Y8")
def test_frames_are_no_segments() -> None:
    draw = random.Random(1)
    # In a row, {0} is the size, {1} the frame's number, and {2} its mark.
    for heading, row, key_bytes, marks in (
        ("pkt_size,pict_type", "{0},{2}", 25_000, "IP"),
        ("bytes", "{0}", 25_000, "IP"),
        ("", "{0}", 25_001, "IP"),
        ("Größe,Schlüsselbild", "{0},{2}", 25_000, ("ja", "nein")),
        ("size,flags", "{0},{2}", 3000, ("K__", "___")),
        ("Bytes,Typ", "{0},{2}", 3000, "IB"),
        ("bytes,Frame No.", "{0},{1}", 3000, "IP"),
        ("frame_size", "{0}", 3000, "IP"),
    ):
        sizes = (draw.randint(1000, 3000) if at % 25 else key_bytes for at in range(300))
        rows = (row.format(size, at, marks[at % 25 > 0]) for at, size in enumerate(sizes))
        error = plan_sizes(write("t.csv", [heading, *rows]), [1]).get("error", "read")
        record(heading, "list of frames" in error, error)
    # A key frame in every second segment, and in every tenth.
    for heading, every in ("n,base", 2), ("segment,base", 10), ("n,layer1", 10):
        own = [[draw.randint(9000, 11_000) * (1 if at % every else 4)] for at in range(60)]
        table = write("t.csv", [heading, *(f"{at},{size}" for at, [size] in enumerate(own))])
        judge(heading, plan_sizes(table, [2]), rates_of, kbps_of(own), may_refuse=False)
    sum_up()
