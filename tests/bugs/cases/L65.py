"""With `sent`, an outage across a join stays whole, also where a narrow counter hides a turn."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, sum_up

PIECE = 4000


def walk(outage):
    files = [
        write(
            f"walk{first}.txt",
            [(at + 700) % 1024 for at in range(first, first + PIECE) if at not in outage],
        )
        for first in range(0, 3 * PIECE, PIECE)
    ]
    keys = "--joined", "--wrap-bits=10", f"--sent={PIECE}"
    return fit(files, "received-seq", *keys, interval=10), longest_ms, 10 * len(outage)


def longest_ms(answer):
    return round(answer["trace"]["longest_outage_ms"])


control(*walk(range(5000, 7500)))
for first in 2900, 3776:
    judge(f"25 s from packet {first}", *walk(range(first, first + 2500)))
sum_up()
