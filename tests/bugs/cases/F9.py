"""Packets that were never sent are counted as lost, or lost ones vanish, at the edges of a file and
at wraps.
"""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

lost = one_in_ten(3000)


def read(files, *options):
    return fit(files, "received-seq", *options)


def pieces(prefix, length):
    return [
        write(
            f"{prefix}{at // length + 1}.txt",
            [i + 1 for i in range(at, at + length) if i not in lost],
        )
        for at in range(0, 3000, length)
    ]


thirds = pieces("walk", 1000)
control(read(thirds, "--joined"), lost_of, (300, 3000))
judge("--joined --first 1", read(thirds, "--joined", "--first", 1), lost_of, (300, 3000))
judge(
    "--joined --first 1 --sent 1000",
    read(thirds, "--joined", "--first", 1, "--sent", 1000),
    lost_of,
    (300, 3000),
)
judge(
    "twelve pieces in a shell's order",
    read(sorted(pieces("part", 250)), "--joined"),
    lost_of,
    (300, 3000),
)
judge(
    "a first number 2,000 from its neighbour",
    read(write("t.txt", [0] + [2000 + i for i in range(3000) if i not in lost])),
    lost_of,
    (300, 3000),
)
judge(
    "8 bits, the first nine lost across the wrap",
    read(
        write("t.txt", [(250 + i) % 256 for i in range(9, 3000)]),
        "--first",
        250,
        "--sent",
        3000,
        "--wrap-bits",
        8,
    ),
    lost_of,
    (9, 3000),
)
judge(
    "a count from 0 to 249, with the offered --wrap-bits 8",
    read(write("t.txt", [i % 250 for i in range(3000)]), "--wrap-bits", 8),
    lost_of,
    (0, 3000),
)
judge(
    "numbers wider than --wrap-bits 8",
    read(write("t.txt", [i for i in range(3000) if not 1000 <= i < 1300]), "--wrap-bits", 8),
    lost_of,
    (300, 3000),
)
alive, dead = write("c1.csv", ["sent,lost"] + ["250,5"] * 10), write("c2.csv", ["sent,lost"])
judge(
    "counts, with a dead piece of 10 s",
    fit([alive, dead, alive], "counts", "--joined", "--sent", 2500),
    lost_of,
    (2600, 7500),
)
sum_up()
