"""Columns beside the sizes that say nothing against them."""

from cases.harness.case import CONTROL, write
from cases.harness.tables import ask, judge, kbps_of, ladder, plan_sizes, rates_of, sum_up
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


@case("V122")
def test_rows_that_last_otherwise_than_a_segment_are_refused():
    """However a table gives their length, and also if it numbers them."""
    rows = ladder(12)
    for heading, cells in (
        ("EXTINF", lambda row: 1),
        ("seconds", lambda row: 1),
        ("start,end", lambda row: f"{row},{row + 1}"),
        ("segment,duration", lambda row: f"{row},1"),
    ):
        lines = (f"{cells(at)},{row[0]}" for at, row in enumerate(rows))
        table = write("sizes.csv", [f"{heading},base", *lines])
        right = kbps_of(rows)[:1]
        judge(heading, plan_sizes(table, ["base"]), rates_of, right, may_refuse=False)
        judge(f"{heading} at 2 s", ask("plan", "s.toml", "--set=segment_ms=2000"), rates_of, None)
    sum_up()


@case("V151")
def test_start_and_end_may_number_frames():
    """With --control, they are seconds."""
    rows = ladder(20)
    spans = [(at, at + 1) if CONTROL else (30 * at, 30 * at + 29) for at in range(20)]
    lines = (",".join(map(str, (at, *spans[at], *row))) for at, row in enumerate(rows))
    table = write("sizes.csv", ["segment,start,end,base,mid,top", *lines])
    judge("frames", plan_sizes(table, ["base", "mid", "top"]), rates_of, kbps_of(rows), False)
    sum_up()


@case("Z2507")
def test_a_listing_of_segments_gives_their_sizes():
    sizes = ladder(80)
    for name in "seg{}.m4s", "seg{:03}.mp4", "seg{}.ts", "chunk-stream0-{:05}.m4s":
        rows = [f"{row[0]}\t{name.format(at + 1)}" for at, row in enumerate(sizes)]
        answer = plan_sizes(write("sizes.txt", rows), [1])
        judge(name, answer, rates_of, kbps_of(sizes)[:1], may_refuse=False)
        in_kb = (f"{row[0] // 1024}\t{name.format(at + 1)}" for at, row in enumerate(sizes))
        judge("  in kB", plan_sizes(write("sizes.txt", in_kb), [1]), rates_of, None)
    sum_up()
