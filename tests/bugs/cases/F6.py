"""The row of headings is taken for a title, or for data, or data is taken for a title."""

from bugs.harness.case import write
from bugs.harness.tables import (
    control,
    fit,
    judge,
    kbps_of,
    ladder,
    lost_of,
    plan_sizes,
    rates_of,
    sum_up,
)

sizes = ladder(30)
RIGHT = kbps_of(sizes)


def table(top, cells, separator=","):
    return plan_sizes(
        write(
            "z.csv", top + [separator.join(map(str, cells(i, row))) for i, row in enumerate(sizes)]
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
