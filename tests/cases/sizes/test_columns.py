"""Which rows of a table are segments, and which columns are layers."""

from cases.harness.case import write
from cases.harness.tables import (
    control,
    fit,
    judge,
    kbps_of,
    ladder,
    lost_of,
    one_in_ten,
    plan_sizes,
    rates_of,
    sum_up,
)
from cases.marks import case


@case("B147")
def test_a_column_of_labels_is_no_summary():
    """A column of labels beside the sizes is no summary, where each row has a label of that
    kind.
    """
    ROWS = ladder(12)
    LAYERS = ["base", "mid", "top"]

    def table(heading, labels):
        rows = (
            ",".join(map(str, [second, labels[second], *row])) for second, row in enumerate(ROWS)
        )
        return plan_sizes(write("sizes.csv", [f"time,{heading},base,mid,top", *rows]), LAYERS)

    control(table("motion", ["low", "high", "medium"] * 4), rates_of, kbps_of(ROWS))
    for heading, labels in (
        ("motion", ["low", "avg", "max"] * 4),
        ("period", [each for each in ("Q1", "Q2", "Q3", "Q4", "OT", "OT") for _ in range(2)]),
        ("source", ["cam1", "cam2", "cam1", "cam3", "cam3"] * 2 + ["replay"] * 2),
    ):
        judge(heading, table(heading, labels), rates_of, kbps_of(ROWS), may_refuse=False)
    sum_up()


@case("F6")
def test_titles_headings_and_data_are_told_apart():
    """The row of headings is taken for a title, or for data, or data is taken for a title."""
    sizes = ladder(30)
    RIGHT = kbps_of(sizes)

    def table(top, cells, separator=","):
        return plan_sizes(
            write(
                "z.csv",
                top + [separator.join(map(str, cells(i, row))) for i, row in enumerate(sizes)],
            )
        )

    def plain(_, row):
        return row

    def with_total(i, row):
        return [i, *row, sum(row)]

    control(table(["Encoder run", "layer1,layer2,layer3"], plain), rates_of, RIGHT)
    judge(
        "headings in a comment",
        table(["# segment base mid top total"], with_total, " "),
        rates_of,
        RIGHT,
    )
    judge(
        "headings of two words, between blanks",
        table(["Segment  Base layer  Middle layer  Top layer  Total"], with_total, "  "),
        rates_of,
        RIGHT,
    )
    judge(
        "headings in another script, under a title",
        table(["Encoder run", "сегмент,база,середина,верх,всего"], with_total),
        rates_of,
        RIGHT,
    )
    judge(
        "one layer, with thousands commas",
        table(["layer1"], lambda _, row: [f"{row[2]:,}"]),
        rates_of,
        kbps_of([row[2:] for row in sizes]),
    )
    rows = ["Encoder run", "segment,360,720,1080"] + [
        ",".join(map(str, [i, *row])) for i, row in enumerate(sizes)
    ]
    judge(
        "numbers as headings, under a title",
        plan_sizes(write("z.csv", rows), [2, 3, 4]),
        rates_of,
        RIGHT,
    )
    rows = ["lost"] + ["NaN"] * 300 + [0] * 2700
    judge(
        "flags whose first 300 rows are NaN",
        fit(write("t.csv", rows), "1-is-lost"),
        lost_of,
        (300, 3000),
    )
    sum_up()


@case("F7")
def test_a_heading_that_is_a_number_names_its_own_column():
    """A heading that is a number names another column. So may one column be read twice."""
    sizes, lost = ladder(30), one_in_ten(3000)
    body = [",".join(map(str, [i, *row])) for i, row in enumerate(sizes)]
    control(
        plan_sizes(write("z.csv", ["segment,a,b,c"] + body), ["a", "b", "c"]),
        rates_of,
        kbps_of(sizes),
    )
    judge(
        'layers headed 1, 2, 3, named ["1", "2", "3"]',
        plan_sizes(write("z.csv", ["segment,1,2,3"] + body), ["1", "2", "3"]),
        rates_of,
        kbps_of(sizes),
    )
    judge(
        'layers headed 0, 1, 2, named ["0", "1", "2"]',
        plan_sizes(write("z.csv", ["segment,0,1,2"] + body), ["0", "1", "2"]),
        rates_of,
        kbps_of(sizes),
    )
    rows = ["time,1,2"] + [f"{i / 50},0,{int(i in lost)}" for i in range(3000)]
    judge(
        "receivers headed 1 and 2, --column 2",
        fit(write("t.csv", rows), "1-is-lost", "--column", 2),
        lost_of,
        (300, 3000),
    )
    judge(
        "one layer named twice",
        plan_sizes(write("z.csv", ["segment,a,b,c"] + body), ["a", "b", "b"]),
        rates_of,
        None,
    )
    judge(
        "one column as sent and as received",
        fit(
            write("c.csv", ["tx,rx"] + ["250,200"] * 30), "counts", "--column", "sent=1,received=tx"
        ),
        lost_of,
        None,
    )
    sum_up()


@case("J151")
def test_a_first_column_of_times_is_no_base_layer():
    """In a short table of sizes without headings, a first column of times is no base layer."""

    def plan(rows):
        return plan_sizes(write("sizes.csv", [",".join(map(str, row)) for row in rows]))

    control(plan(ladder(5)), rates_of, kbps_of(ladder(5)))
    for count in (2, 5, 7):
        sizes = ladder(count)
        timed = [[1000 * segment, *row] for segment, row in enumerate(sizes)]
        judge(f"{count} rows", plan(timed), rates_of, kbps_of(sizes))
    sum_up()


@case("J242")
def test_times_that_start_above_0_are_no_base_layer():
    """In a short table of sizes without headings, times that start above 0 are no base layer."""

    def plan(rows):
        return plan_sizes(write("sizes.csv", [",".join(map(str, row)) for row in rows]))

    control(plan(ladder(3)), rates_of, kbps_of(ladder(3)))
    for count in 3, 7:
        sizes = ladder(count)
        timed = [[1000 * segment, *row] for segment, row in enumerate(sizes, 1)]
        judge(f"{count} rows", plan(timed), rates_of, kbps_of(sizes))
    sum_up()


@case("J243")
def test_resolutions_as_headings_are_no_segment():
    """The headings `360,720` are no segment, however small the layers below them are."""
    table = write("sizes.csv", ["360,720", "2000,5000", "3000,4000", "2500,6000"])
    control(plan_sizes(table, ["360", "720"]), rates_of, [20, 60])
    judge("unnamed", plan_sizes(table), rates_of, [20, 60])
    sum_up()


@case("L38")
def test_a_heading_or_a_side_column_gets_no_table_refused():
    """Sound tables of sizes that 0.4.0 read must not be refused for a heading or a side column."""
    ROWS = ladder(30)
    RIGHT = kbps_of(ROWS)
    LAYERS = ["base", "mid", "top"]

    def sizes(layers, side="time", cells_of=str):
        rows = (",".join([cells_of(at), *map(str, row)]) for at, row in enumerate(ROWS))
        return plan_sizes(write("sizes.csv", [",".join([side, *layers]), *rows]), layers)

    control(sizes(LAYERS), rates_of, RIGHT)
    for name, answer in (
        ("bit depths", sizes(["base_8bit", "mid_8bit", "top_10bit"])),
        ("a scene beside seconds", sizes(LAYERS, "time,scene", lambda at: f"{at},{at // 4}")),
        ("the same in hours", sizes(LAYERS, "time,scene", lambda at: f"14:10:{at:02},{at // 4}")),
    ):
        judge(name, answer, rates_of, RIGHT, may_refuse=False)
    sum_up()


@case("L39")
def test_a_spreadsheets_max_is_no_segment():
    """Rows that are no segments, such as a spreadsheet's Max, must not be planned as segments."""
    ROWS = ladder(12)
    LAYERS = ["base", "mid", "top"]
    LINES = [f"seg{at}," + ",".join(map(str, row)) for at, row in enumerate(ROWS)]

    def segments(answer):
        return int(answer["stderr"].split(" segments of ")[0].split()[-1])

    def with_last_row(label, figure):
        last = ",".join([label, *(str(figure(column)) for column in zip(*ROWS))])
        return plan_sizes(write("sizes.csv", ["name,base,mid,top", *LINES, last]), LAYERS)

    def mean(column):
        return sum(column) // len(column)

    control(plan_sizes(write("sizes.csv", ["name,base,mid,top", *LINES]), LAYERS), segments, 12)
    for label, figure in ("Average", mean), ("Avg", mean), ("Average:", mean), ("Max", max):
        judge(label, with_last_row(label, figure), segments, 12)
    heights = write("sizes.csv", ["360,720,1080", *(line.partition(",")[2] for line in LINES)])
    judge("headed by heights", plan_sizes(heights), segments, 12)
    judge(
        "  and named", plan_sizes(heights, ["360", "720", "1080"]), segments, 12, may_refuse=False
    )
    sum_up()


@case("L76")
def test_shifted_headings_cut_lines_and_thousands_are_not_misread():
    """Tables of sizes that are misread: a shifted heading, a last line cut off, and thousands."""
    SIZES = ladder(30)
    RIGHT = kbps_of(SIZES)
    ROWS = [",".join(map(str, row)) for row in SIZES]
    NAMES = ["base", "mid", "top"]

    control(plan_sizes(write("a.csv", ["base,mid,top", *ROWS]), NAMES), rates_of, RIGHT)
    # As R's write.table(sep = ",", na = "") saves it: the rows' names have no heading.
    rows = (f"{at + 1},{row}," for at, row in enumerate(ROWS))
    judge(
        "row names",
        plan_sizes(write("b.csv", ["base,mid,top,note", *rows]), NAMES),
        rates_of,
        RIGHT,
    )

    cut = "\n".join(["base,mid,top", *ROWS[:3], "37500,87500,40"])  # Of 400000.
    judge("cut off", plan_sizes(write("c.csv", cut), NAMES), rates_of, None)

    for unit in " ('000)", " (thousands)", "_k":
        names = [name + unit for name in NAMES]
        rows = (",".join(str(size // 1000) for size in row) for row in SIZES)
        judge(unit, plan_sizes(write("d.csv", [",".join(names), *rows]), names), rates_of, None)
    sum_up()
